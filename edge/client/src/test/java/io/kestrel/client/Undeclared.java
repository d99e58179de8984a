package io.kestrel.client;

/** Throws a checked exception as Kotlin or Scala code can. */
final class Undeclared {
    private Undeclared() {}

    @SuppressWarnings({"unchecked", "DoNotCallSuggester"})
    static <T extends Exception> void raise(Exception checked) throws T {
        throw (T) checked;
    }
}
