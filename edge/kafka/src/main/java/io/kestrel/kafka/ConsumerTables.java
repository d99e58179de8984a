package io.kestrel.kafka;

/** One thread's connections to all that Kafka keeps of the consumers. */
final class ConsumerTables implements AutoCloseable {
    final Consumers consumers;
    final NameCache cache;

    private final Table positions;
    private final OldNames old;

    ConsumerTables(Brokers brokers, Probe probe) {
        positions = new Table(brokers, brokers.settings().positions(), probe);
        consumers = new Consumers(brokers, probe, positions);
        old = new OldNames(brokers, probe, positions, consumers);
        cache = new NameCache(positions, old);
    }

    Registrar registrar(String stream, SenderLog log) {
        return new Registrar(stream, log, cache, old, consumers);
    }

    @Override
    public void close() {
        positions.close();
        old.close();
    }
}
