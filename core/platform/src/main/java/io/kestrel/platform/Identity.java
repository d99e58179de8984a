package io.kestrel.platform;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The public part of a key.
 *
 * @param subject an account number, or the name of a node, consumer or operator
 * @param serial tells apart the keys of one subject, so that one can be revoked and the next issued
 */
public record Identity(Scope scope, String subject, int serial) {
    public static final String SUBJECT = "[A-Za-z0-9._@-]{1,64}";
    public static final String SUBJECT_RULE = "a key's subject is 1 to 64 letters, digits or . _ @ -";

    /** What a recovery command makes from the cluster's secret. No command prints this key, so it needs no revoking. */
    public static final Identity RECOVERY = new Identity(Scope.ADMIN, "kestrel-recovery", 1);

    /**
     * A process serves an outside key only if it has every revocation that is older than this, and {@code revoke} waits as long
     * before it succeeds.
     */
    public static final long REVOCATION_DELAY_NS = 2_000_000_000;

    private static final Pattern ORIGIN = Pattern.compile("secret[.]([0-9a-f]{8})[.].*");

    /** Whether replicas must be told of its revocation. They take no trader's key, and none with an impossible subject. */
    public boolean reachesReplicas() {
        return !scope.isOfAccount() && isSubject(subject);
    }

    /** No revocation binds a holder of the cluster's secret. */
    public boolean isRevocable() {
        return scope != Scope.NODE && !equals(RECOVERY);
    }

    /** Whether a process must know the revocations before it serves this key at all. */
    public boolean isOutside() {
        return !scope.isInside() && !equals(RECOVERY);
    }

    /** Stands for all keys of one scope that derive from one secret. Revoking it retires them. No node can have this name. */
    public static Identity origin(Scope scope, String secretTag) {
        return new Identity(Scope.NODE, "secret." + secretTag + "." + scope.label(), 0);
    }

    /** The same, given what {@link #secretNumberFor} returned. */
    public static Identity origin(Scope scope, long secretNumber) {
        return origin(scope, HexFormat.of().toHexDigits((int) (secretNumber - 1)));
    }

    /** A short name for the secret, if this is the {@link #origin} of that scope's keys. Otherwise zero. */
    public long secretNumberFor(Scope keys) {
        Matcher parts = ORIGIN.matcher(subject);
        return parts.matches() && equals(origin(keys, parts.group(1))) ? Long.parseLong(parts.group(1), 16) + 1 : 0;
    }

    public static boolean isSubject(String name) {
        return name.matches(SUBJECT);
    }
}
