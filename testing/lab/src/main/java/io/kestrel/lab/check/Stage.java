package io.kestrel.lab.check;

/** How far an order has come. Each wait is counted from when its request was due. */
public enum Stage {
    /** The trader has the answer. */
    ANSWER,
    /** A reader of the bus has a result. */
    BUS,
    /** A reader of the bus has the trade. */
    TRADE
}
