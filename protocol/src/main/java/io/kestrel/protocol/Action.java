package io.kestrel.protocol;

/** What a request asks for. */
public enum Action {
    NEW,
    CANCEL,
    REDUCE,
    REPLACE,
    CANCEL_ALL
}
