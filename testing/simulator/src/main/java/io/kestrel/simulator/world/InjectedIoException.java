package io.kestrel.simulator.world;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An I/O error that the simulation caused on purpose, and so a fair reason for a process to stop. */
final class InjectedIoException extends IOException {
    InjectedIoException(String message) {
        super(message);
    }

    static boolean caused(@Nullable Throwable failure) {
        return failure != null && (failure instanceof InjectedIoException || caused(failure.getCause()));
    }
}
