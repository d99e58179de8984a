package io.kestrel.operations.verify;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.CopyComparison;
import io.kestrel.requests.RecordGap;
import io.kestrel.requests.RequestRecord;
import io.kestrel.requests.RequestSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checks that the ledgers' records of requests are sound, agree, and together reach the end of each stream without a gap. */
record RequestsCheck(Cluster cluster, Consumer<String> findings) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    void check() {
        for (int group = 1; group <= cluster.config().groups("oms"); group++) {
            if (!Ledgers.posting(cluster.config(), Streams.trades(group)).isEmpty()) {
                check(new RecordedRequests(cluster, group), Streams.requests(group));
            }
        }
    }

    private void check(RecordedRequests recorded, String stream) {
        List<RequestSource> copies = soundCopies(recorded, stream);
        if (copies.isEmpty()) {
            return;
        }
        var record = new RequestRecord(copies);
        boolean hasAll = copies.size() == recorded.ledgers().size();
        if (hasAll) {
            record.await(recorded.end(TIMEOUT), TIMEOUT);
        }
        for (RecordGap gap : record.gaps(recorded.keptFromMs())) {
            if (record.hasAccepted(gap)) {
                findings.accept(stream + ": " + gap.text() + ", as an operator has accepted");
            } else if (!hasAll || !record.hasHeardAll()) {
                findings.accept("not checked: a gap in " + stream + ", which a ledger that is away may fill");
            } else {
                throw new BrokenPromiseException(
                        stream + ": " + gap.text() + "; restore the record, or run kestrel accept-missing-requests");
            }
        }
    }

    private List<RequestSource> soundCopies(RecordedRequests recorded, String stream) {
        var comparison = new CopyComparison();
        List<RequestSource> copies = new ArrayList<>();
        for (NodeConfig ledger : recorded.ledgers()) {
            try {
                RequestSource copy = recorded.running(ledger);
                findings.accept("record of " + stream + ": " + ledger.name() + " has read its "
                        + comparison.add(ledger.name(), copy) + " sealed parts");
                copies.add(copy);
            } catch (KestrelException away) {
                findings.accept("not checked: " + stream + " in " + ledger.name() + ": " + away.getMessage());
            }
        }
        List<String> faults = comparison.faults();
        if (!faults.isEmpty()) {
            throw new BrokenPromiseException(stream + ": " + String.join("; ", faults));
        }
        return copies;
    }
}
