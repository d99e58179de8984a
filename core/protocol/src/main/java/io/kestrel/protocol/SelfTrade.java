package io.kestrel.protocol;

/** What is cancelled when an order meets one of its own account's. The later order's rule applies. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public enum SelfTrade {
    CANCEL_NEWEST,
    CANCEL_OLDEST,
    CANCEL_BOTH;

    /** From valid {@link Request#options}. */
    public static SelfTrade of(int options) {
        return values()[options & Request.SELF_TRADE];
    }

    /** Its bits in {@link Request#options}. */
    public int option() {
        return ordinal();
    }
}
