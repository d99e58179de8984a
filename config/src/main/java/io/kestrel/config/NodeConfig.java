package io.kestrel.config;

import io.kestrel.platform.Address;
import java.nio.file.Path;

/** One process. Its group is {@code oms-N}, {@code matching-N}, {@code bus-N}, {@code gateway} or {@code ledger}. */
public record NodeConfig(String name, String group, Address address, Path dataDir) {}
