package io.kestrel.suite;

/**
 * What must run: a test method with all its cases, or a program such as the lint.
 *
 * @param id JUnit's unique ID, with which the IDs of its cases begin
 * @param owner its class, as in {@code cli.LoadTest}, or the program
 */
record Check(String id, String owner, String method) {
    String name() {
        return owner + "#" + method;
    }
}
