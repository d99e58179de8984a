package io.kestrel.lab.drill;

import io.kestrel.protocol.Streams;

/** A stream with the groups at its two ends. */
record Flow(String stream, String producer, String receiver) {
    static Flow of(String stream) {
        int source = Streams.source(stream);
        return switch (Streams.kind(stream)) {
            case "orders" -> new Flow(stream, "oms-" + source, "matching-" + Streams.destination(stream));
            case "receipts" -> new Flow(stream, "matching-" + source, "oms-1");
            case "results" -> new Flow(stream, "matching-" + source, "bus-" + source);
            default -> new Flow(stream, "oms-" + source, "bus-" + source);
        };
    }

    /** So that its trades queue while their results reach the bus, {@code trades-2} gets a bus group of its own. */
    void plan(DrillPlan plan) {
        plan.layout.omsGroups(Streams.source(stream)).busGroups(Streams.source(stream));
    }

    /** About how many messages the stream has for each request of a burst. Receipts are one a block. */
    double perRequest() {
        return switch (Streams.kind(stream)) {
            case "orders" -> 1;
            case "results" -> 0.3;
            default -> 0.05;
        };
    }
}
