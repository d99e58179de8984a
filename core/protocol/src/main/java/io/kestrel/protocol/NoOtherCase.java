package io.kestrel.protocol;

/**
 * Ends a chain of {@code instanceof} tests that must cover a sealed type: {@code throw new NoOtherCase(message)} compiles only if
 * it cannot be reached. Java 17 has no switch over types, so Kestrel's compiler plugin checks this.
 */
public final class NoOtherCase extends IllegalStateException {
    public NoOtherCase(Object message) {
        super("there is no case for " + message);
    }
}
