package io.kestrel.platform;

/**
 * The public part of a key.
 *
 * @param subject an account number, or the name of a node, consumer or operator
 * @param serial tells apart the keys of one subject, so that one can be revoked and the next issued
 */
public record Identity(Scope scope, String subject, int serial) {
    public static final String SUBJECT = "[A-Za-z0-9._@-]{1,64}";

    public static boolean isSubject(String name) {
        return name.matches(SUBJECT);
    }
}
