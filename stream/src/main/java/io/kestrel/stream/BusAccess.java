package io.kestrel.stream;

/** The bus as a producing or consuming group sees it: the built-in one, or Kafka. */
public interface BusAccess {
    Receiver receiver(String stream);

    Source source(String stream, String consumer);

    /** How long consumed messages are kept, in case the bus loses its tail. */
    long trimMarginNs();
}
