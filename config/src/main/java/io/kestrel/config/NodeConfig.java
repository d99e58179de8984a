package io.kestrel.config;

import io.kestrel.platform.Address;
import java.nio.file.Path;

/**
 * One process. Its group is {@code oms-N}, {@code matching-N}, {@code bus-N}, {@code gateway} or {@code ledger}.
 *
 * @param heapMib the Java heap of a node that is started in the background
 * @param jdbcUrl a ledger's database, or empty for SQLite in its data folder
 */
public record NodeConfig(String name, String group, Address address, Path dataDir, int heapMib, String jdbcUrl) {
    public static final String GATEWAY = "gateway";
    public static final String LEDGER = "ledger";
    public static final int DEFAULT_HEAP_MIB = 1024;

    public NodeConfig(String name, String group, Address address, Path dataDir) {
        this(name, group, address, dataDir, DEFAULT_HEAP_MIB, "");
    }

    /** Whether this is a member of a replicated group. */
    public boolean isReplica() {
        return !group.equals(GATEWAY) && !group.equals(LEDGER);
    }
}
