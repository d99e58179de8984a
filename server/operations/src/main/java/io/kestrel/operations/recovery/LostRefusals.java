package io.kestrel.operations.recovery;

import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.sessions.BrokerClaim;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.Transplant;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The answers since a backup that are in no published stream. Each refusal has used up a transfer's ID or a request's number. */
record LostRefusals(Backup backup, String group) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** @param history all of the group's since the backup. Only some of it may have been published */
    record Found(List<String> lines, List<OmsReply.AuditEntry> history) {
        static final Found NOTHING = new Found(List.of(), List.of());
    }

    private record Saved(List<OmsReply.AuditEntry> history, List<Identity> claims) {}

    /** The group must be in the backup's generation, and at the end of its log. */
    Found find(OmsClient oms, NodeClient leader) throws IOException {
        List<String> lines = new ArrayList<>();
        Saved saved = saved();
        long savedNumber = lastNumber(saved.history);
        List<OmsReply.AuditEntry> later =
                entriesAfter(savedNumber, query -> oms.query(query, OmsReply.AuditTrail.class));
        if (!later.isEmpty()) {
            lines.add(group + ": entries " + (savedNumber + 1) + " to " + lastNumber(later) + " of its history");
        }
        // Before the sixth rules, a claim is in no history.
        oms.query(new OmsCall.GetClaims(), OmsReply.Claims.class).keys().stream()
                .filter(key -> !saved.claims.contains(key))
                .map(BrokerClaim::actionOf)
                .filter(action ->
                        later.stream().noneMatch(entry -> entry.action().equals(action)))
                .forEach(action -> lines.add(group + ": " + action));
        addRequests(leader, lines);
        return new Found(lines, later);
    }

    /** For a group that the backup lacks, or one in another generation, whose entries may have the numbers of others in the backup. */
    Found findSinceARestore(OmsClient oms) throws IOException {
        List<OmsReply.AuditEntry> history = entriesAfter(0, query -> oms.query(query, OmsReply.AuditTrail.class));
        Set<OmsReply.AuditEntry> inBackup = Set.copyOf(saved().history);
        long lastShared = lastNumber(history.stream().filter(inBackup::contains).toList());
        history.removeIf(entry -> entry.number() <= lastShared);
        return new Found(List.of(), history);
    }

    private void addRequests(NodeClient leader, List<String> lines) throws IOException {
        String stream = Streams.reports(Streams.source(group));
        long savedId = backup.positionsOf(group).output(stream).last().id();
        long lastId = Positions.of(leader.status(TIMEOUT)).output(stream).last().id();
        if (lastId <= savedId) {
            return;
        }
        long[] refusals = {0};
        Reader message = new Reader();
        Report report = new Report();
        try {
            leader.read(stream, savedId, lastId, TIMEOUT, block -> {
                for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                    refusals[0] += report.read(message).kind == Report.Kind.REFUSED ? 1 : 0;
                }
            });
        } catch (RangeUnavailableException e) {
            lines.add(stream + ": any refusals of traders' requests in " + Wiring.range(savedId, lastId));
            return;
        }
        if (refusals[0] > 0) {
            lines.add(stream + ": the refusals of " + refusals[0] + " of traders' requests");
        }
    }

    /** Only the state itself has this, so it is loaded, which takes as much memory as one of the group's nodes. */
    private Saved saved() throws IOException {
        if (!backup.manifest().groups().contains(group)) {
            return new Saved(List.of(), List.of());
        }
        OmsMachine saved = new OmsMachine(Streams.source(group), stream -> new MemoryOutbox());
        try (Disk.File snapshot = FileDisk.reading(Backup.snapshotIn(backup.folder(), group))) {
            InputStream image = Transplant.imageIn(snapshot);
            Positions head = Positions.ENVELOPE.read(image);
            saved.attach(stream -> head.received(stream).id());
            saved.restore(image);
        }
        Function<OmsCall, OmsReply> ask = query -> OmsReply.CODEC.decode(saved.onQuery(OmsCall.CODEC.encode(query)));
        return new Saved(
                entriesAfter(0, query -> (OmsReply.AuditTrail) ask.apply(query)),
                ((OmsReply.Claims) ask.apply(new OmsCall.GetClaims())).keys());
    }

    private static List<OmsReply.AuditEntry> entriesAfter(
            long number, Function<OmsCall.GetAuditTrail, OmsReply.AuditTrail> trail) {
        List<OmsReply.AuditEntry> entries = new ArrayList<>();
        for (boolean more = true; more; ) {
            OmsReply.AuditTrail page = trail.apply(new OmsCall.GetAuditTrail(Math.max(number, lastNumber(entries))));
            entries.addAll(page.entries());
            more = page.more();
        }
        return entries;
    }

    private static long lastNumber(List<OmsReply.AuditEntry> entries) {
        return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).number();
    }
}
