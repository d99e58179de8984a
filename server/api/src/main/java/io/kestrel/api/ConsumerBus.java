package io.kestrel.api;

import io.kestrel.client.Bus;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import java.io.IOException;
import java.util.List;

/** A consumer's own way to the bus. The built-in one sees the consumer's key, so that key's rights and shares apply. */
record ConsumerBus(Bus bus, Runnable closing) {
    static ConsumerBus open(Cluster cluster, Key consumer, String stream) throws IOException {
        if (!cluster.config().kafka().isEmpty()) {
            // Unlike the cluster's own, this one cannot register a name.
            var kafka = new KafkaBus(cluster.kafka(), List.of(stream));
            return new ConsumerBus(kafka, kafka::close);
        }
        Cluster asConsumer = cluster.actingWith(consumer);
        return new ConsumerBus(asConsumer.bus(), asConsumer::close);
    }
}
