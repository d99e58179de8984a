package io.kestrel.platform;

/** What a process tells the others of its release. */
public final class Release {
    /** The newest rules that it knows. A release numbers its new fields and its link's version alike. */
    public static final int RULES = 8;

    /** The rules of the oldest release whose nodes can run beside this one's. */
    public static final int OLDEST_RULES = 6;

    private Release() {}
}
