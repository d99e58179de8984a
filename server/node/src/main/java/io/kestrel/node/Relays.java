package io.kestrel.node;

import io.kestrel.stream.Relay;
import java.util.HashMap;
import java.util.Map;

/** The bus leader's {@link Relay} of each results stream. */
final class Relays {
    private final Map<String, Relay> byStream = new HashMap<>();

    Relay of(String results) {
        return byStream.computeIfAbsent(results, unused -> new Relay());
    }

    void forget() {
        byStream.values().forEach(Relay::forget);
    }
}
