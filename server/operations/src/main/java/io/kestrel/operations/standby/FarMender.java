package io.kestrel.operations.standby;

import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Mender;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Copies;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.Curator;
import io.kestrel.requests.Recorder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** Checks a {@link FarRecord} over and over as a running ledger would, and mends it from the serving site's. For one thread. */
final class FarMender implements AutoCloseable {
    private static final long STEP_NS = 50_000_000;
    private static final long LEAST_REST_NS = 500_000_000;
    private static final long MOST_REST_NS = 10_000_000_000L;

    /** The files are left alone for this many times as long as they were worked on. */
    private static final int REST_FACTOR = 50;

    private record Requests(Curator curator, Recorder recorder) {}

    private final Tables tables;
    private final List<LedgerClient> ledgers;
    private final Map<String, Mender> rows = new TreeMap<>();
    private final Map<String, Requests> files = new TreeMap<>();
    private final Map<String, String> findings = new HashMap<>();
    private long filesDueNs = System.nanoTime();

    FarMender(Tables tables, List<LedgerClient> ledgers) {
        this.tables = tables;
        this.ledgers = ledgers;
    }

    void addRows(String stream) {
        rows.put(stream, new Mender(tables, new Copies(ledgers), stream));
    }

    void addFiles(String stream, Curator curator, Recorder recorder) {
        files.put(stream, new Requests(curator, recorder));
    }

    /** Does what is due, or waits a little. Returns what is new for the log. */
    List<String> step() {
        Map<String, String> found = new TreeMap<>();
        boolean more = false;
        for (Map.Entry<String, Mender> each : rows.entrySet()) {
            more |= each.getValue().step();
            String incident = each.getValue().takeIncident();
            found.put(each.getKey(), incident.isEmpty() ? each.getValue().unmended() : incident);
        }
        long startNs = System.nanoTime();
        if (startNs - filesDueNs >= 0) {
            files.forEach((stream, requests) -> found.put(stream, curate(stream, requests)));
            long endNs = System.nanoTime();
            filesDueNs = endNs + Math.min(MOST_REST_NS, LEAST_REST_NS + REST_FACTOR * (endNs - startNs));
        }
        LockSupport.parkNanos(more ? 0 : STEP_NS);
        List<String> news = new ArrayList<>();
        found.forEach((stream, text) -> {
            if (!text.equals(findings.put(stream, text)) && !text.isEmpty()) {
                news.add(stream + ": " + text);
            }
        });
        return news;
    }

    /** A line for each stream whose damaged rows could not be mended. */
    List<String> alarms() {
        return rows.entrySet().stream()
                .filter(each -> each.getValue().isDamaged())
                .map(each -> "its ledger's " + each.getKey() + " is damaged: "
                        + each.getValue().unmended())
                .toList();
    }

    @Override
    public void close() {
        tables.close();
    }

    private String curate(String stream, Requests requests) {
        var peers = ledgers.stream()
                .map(ledger -> ledger.requests(Streams.source(stream)))
                .toList();
        try {
            return requests.curator.step(peers, requests.recorder).gap();
        } catch (IOException | MalformedException e) {
            return "its files cannot be checked or mended: " + e;
        }
    }
}
