package io.kestrel.protocol;

/** What becomes of an order that cannot trade in full at once, or that could. */
public enum TimeInForce {
    GTC,
    IOC,
    FOK,
    POST
}
