package io.kestrel.ledger;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a database server, which has a new name after each start, from counting as two. A name counts only if it had
 * been heard before any of the copies at hand was read. Each of two such names was then in use after the other began,
 * so they are not one server's.
 */
final class ServerNames {
    private final Map<String, Long> firstHeardNs = new HashMap<>();

    /** {@code readSinceNs} is a time after which all the copies at hand were read from their servers. */
    boolean counts(String name, long readSinceNs, long nowNs) {
        return readSinceNs - firstHeardNs.computeIfAbsent(name, unheard -> nowNs) >= 0;
    }
}
