package io.kestrel.simulator.fault;

import io.kestrel.simulator.kafka.SimKafka;

/** What goes wrong with the Kafka-like bus. */
record KafkaFaults(SimKafka kafka, Episodes episodes) {
    void cutPower() {
        kafka.cutPower();
        episodes.endLater(kafka::start);
    }

    void stall() {
        kafka.stall(episodes.drawDurationNs() / 2);
    }
}
