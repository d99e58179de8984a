package io.kestrel.protocol;

/** What a request asks for. */
public enum Action {
    NEW,
    CANCEL,
    REDUCE,
    REPLACE,
    CANCEL_ALL,
    /** Gives an open order a new price and a new total quantity, fills included. */
    AMEND
}
