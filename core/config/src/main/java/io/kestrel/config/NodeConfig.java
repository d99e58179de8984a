package io.kestrel.config;

import io.kestrel.platform.Address;
import io.kestrel.protocol.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One process. Its group is {@code oms-N}, {@code matching-N}, {@code bus-N}, {@code gateway}, {@code ledger}, {@code feed}, {@code api} or {@code keeper}.
 *
 * @param heapMib the Java heap of a node that is started in the background
 * @param jdbcUrl a ledger's database, or empty for SQLite in its data folder
 * @param requestRetentionDays how long a ledger keeps requests
 */
public record NodeConfig(
        String name,
        String group,
        Address address,
        Path dataDir,
        int heapMib,
        String jdbcUrl,
        Ports ports,
        Optional<Archive> archive,
        Optional<Api> api,
        int requestRetentionDays,
        Hosting hosting) {
    public static final String GATEWAY = "gateway";
    public static final String LEDGER = "ledger";
    public static final String FEED = "feed";
    public static final String API = "api";
    public static final String KEEPER = "keeper";
    public static final int DEFAULT_HEAP_MIB = 1024;

    /** Seven years, with their leap days. */
    public static final int DEFAULT_REQUEST_RETENTION_DAYS = 2_557;

    public NodeConfig(
            String name,
            String group,
            Address address,
            Path dataDir,
            int heapMib,
            String jdbcUrl,
            Ports ports,
            Optional<Archive> archive,
            Optional<Api> api) {
        this(
                name,
                group,
                address,
                dataDir,
                heapMib,
                jdbcUrl,
                ports,
                archive,
                api,
                DEFAULT_REQUEST_RETENTION_DAYS,
                Hosting.PLAIN);
    }

    public NodeConfig(String name, String group, Address address, Path dataDir) {
        this(name, group, address, dataDir, DEFAULT_HEAP_MIB, "");
    }

    public NodeConfig(String name, String group, Address address, Path dataDir, int heapMib, String jdbcUrl) {
        this(name, group, address, dataDir, heapMib, jdbcUrl, Ports.NONE);
    }

    public NodeConfig(
            String name, String group, Address address, Path dataDir, int heapMib, String jdbcUrl, Ports ports) {
        this(name, group, address, dataDir, heapMib, jdbcUrl, ports, Optional.empty(), Optional.empty());
    }

    /** Where a ledger moves a day's rows, once so many days have followed it. */
    public record Archive(Path dir, int afterDays) {
        public static final int DEFAULT_DAYS = 30;
    }

    /** Where the HTTP API listens, and the rate that each of its callers may keep up. */
    public record Api(int port, int callsASecond) {
        public static final int DEFAULT_CALLS_A_SECOND = 50;
    }

    /** Further ports on the node's host, each 0 if its service is off. A gateway may have FIX and WebSocket, and a feed has WebSocket. */
    public record Ports(int fix, int webSocket, int http) {
        public static final Ports NONE = new Ports(0, 0, 0);

        public Ports withHttp(int port) {
            return new Ports(fix, webSocket, port);
        }
    }

    /** What the node binds so that it is reached on this port of its host. */
    public Address listening(int port) {
        return hosting.listen()
                .map(own -> port == address.port() ? own : new Address(own.host(), port))
                .orElse(new Address(address.host(), port));
    }

    /** The same for its {@link #address}. */
    public Address listening() {
        return listening(address.port());
    }

    /** Everywhere that the node is reached. */
    public List<Address> addresses() {
        return IntStream.of(
                        address.port(),
                        ports.fix(),
                        ports.webSocket(),
                        ports.http(),
                        api.map(Api::port).orElse(0))
                .filter(port -> port != 0)
                .mapToObj(port -> new Address(address.host(), port))
                .toList();
    }

    public NodeConfig withPorts(Ports others) {
        return new NodeConfig(
                name, group, address, dataDir, heapMib, jdbcUrl, others, archive, api, requestRetentionDays, hosting);
    }

    public NodeConfig withHeapMib(int other) {
        return new NodeConfig(
                name, group, address, dataDir, other, jdbcUrl, ports, archive, api, requestRetentionDays, hosting);
    }

    /** One like it, whose ports count up from an address. It shares no database or archive. */
    public NodeConfig twin(String newName, Address first) {
        List<Integer> own = addresses().stream().map(Address::port).toList();
        IntUnaryOperator moved = port -> port == 0 ? 0 : first.port() + own.indexOf(port);
        return new NodeConfig(
                newName,
                group,
                first,
                dataDir.resolveSibling(newName),
                heapMib,
                "",
                new Ports(
                        moved.applyAsInt(ports.fix()),
                        moved.applyAsInt(ports.webSocket()),
                        moved.applyAsInt(ports.http())),
                Optional.empty(),
                api.map(old -> new Api(moved.applyAsInt(old.port()), old.callsASecond())),
                requestRetentionDays,
                Hosting.PLAIN);
    }

    /** Whether it keeps a standby site's copy of the cluster. */
    public boolean isKeeper() {
        return group.equals(KEEPER);
    }

    /** Whether it makes its key from the cluster's secret. */
    public boolean needsSecret() {
        return isReplica() || isKeeper();
    }

    public Member member() {
        return new Member(name, address);
    }

    /** Whether this is a member of a replicated group. */
    public boolean isReplica() {
        return !group.equals(GATEWAY) && !group.equals(LEDGER) && !isService() && !isKeeper();
    }

    /** Whether it is a feed or an API, which hold nothing and for which no order waits. */
    public boolean isService() {
        return isFeed() || group.equals(API);
    }

    /** Whether it serves market data, and nothing else. */
    public boolean isFeed() {
        return group.equals(FEED);
    }
}
