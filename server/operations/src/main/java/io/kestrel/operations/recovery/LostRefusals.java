package io.kestrel.operations.recovery;

import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.sessions.BrokerClaim;
import io.kestrel.platform.Disk;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.Transplant;
import io.kestrel.stream.Machine;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A group's answers since a backup that are in no published stream. Each refusal has used up a transfer's ID or a request's number. */
public final class LostRefusals {
    /** The history is all of the group's since the backup. Only some of it may have been published. */
    public record Found(List<String> lines, List<OmsReply.AuditEntry> history) {
        static final Found NOTHING = new Found(List.of(), List.of());
    }

    record Saved(List<OmsReply.AuditEntry> history, KeyBans bans) {
        /** Only the state itself has this, so it is loaded, which takes as much memory as one of the group's nodes. */
        static Saved in(Backup backup, String group) throws IOException {
            if (!Streams.kind(group).equals("oms")
                    || !backup.manifest().groups().contains(group)) {
                return new Saved(List.of(), new KeyBans(List.of(), List.of()));
            }
            OmsMachine saved = new OmsMachine(Streams.source(group), stream -> new MemoryOutbox());
            try (Disk.File snapshot = FileDisk.reading(Backup.snapshotIn(backup.folder(), group))) {
                InputStream image = Transplant.imageIn(snapshot);
                Positions head = Positions.ENVELOPE.read(image);
                saved.attach(stream -> head.received(stream).id());
                saved.restore(image);
                return new Saved(entriesAfter(0, askerOf(saved)), KeyBans.askedOf(askerOf(saved)));
            } finally {
                saved.discard();
            }
        }
    }

    private final String group;
    private final String reports;
    private final long savedId;
    private final Saved saved;
    private final Reader message = new Reader();
    private final Report report = new Report();

    /** The reports since the backup have been counted through this one. */
    private long countedId;

    private long refusals;

    LostRefusals(String group, Positions inBackup, Saved saved) {
        this.group = group;
        this.saved = saved;
        reports = Streams.reports(Streams.source(group));
        savedId = inBackup.output(reports).last().id();
        countedId = savedId;
    }

    static Function<OmsCall.Query, OmsReply> askerOf(Machine oms) {
        return query -> OmsReply.CODEC.decode(oms.onQuery(OmsCall.CODEC.encode(query)));
    }

    /** Takes the group's output since the backup, as far as its folder still has it. */
    void onOutput(String stream, Block block) {
        if (stream.equals(reports) && block.after().id() == countedId) {
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                refusals += report.read(message).kind == Report.Kind.REFUSED ? 1 : 0;
            }
            countedId = block.last().id();
        }
    }

    /** The group must be in the backup's generation, and at the end of its log. */
    Found find(Function<OmsCall.Query, OmsReply> oms, KeyBans bans, Positions now) {
        List<String> lines = new ArrayList<>();
        long savedNumber = lastNumber(saved.history);
        List<OmsReply.AuditEntry> later = entriesAfter(savedNumber, oms);
        if (!later.isEmpty()) {
            lines.add(group + ": entries " + (savedNumber + 1) + " to " + lastNumber(later) + " of its history");
        }
        // Before the sixth rules, a claim is in no history.
        bans.claims().stream()
                .filter(key -> !saved.bans.claims().contains(key))
                .map(BrokerClaim::actionOf)
                .filter(action ->
                        later.stream().noneMatch(entry -> entry.action().equals(action)))
                .forEach(action -> lines.add(group + ": " + action));
        long lastId = now.output(reports).last().id();
        if (countedId < lastId) {
            lines.add(reports + ": any refusals of traders' requests in " + Wiring.range(savedId, lastId));
        } else if (refusals > 0) {
            lines.add(reports + ": the refusals of " + refusals + " of traders' requests");
        }
        return new Found(lines, later);
    }

    /** For a group in another generation, whose entries may have the numbers of others in the backup. */
    Found findSinceARestore(Function<OmsCall.Query, OmsReply> oms) {
        List<OmsReply.AuditEntry> history = entriesAfter(0, oms);
        Set<OmsReply.AuditEntry> inBackup = Set.copyOf(saved.history);
        long lastShared = lastNumber(history.stream().filter(inBackup::contains).toList());
        history.removeIf(entry -> entry.number() <= lastShared);
        return new Found(List.of(), history);
    }

    private static List<OmsReply.AuditEntry> entriesAfter(long number, Function<OmsCall.Query, OmsReply> oms) {
        List<OmsReply.AuditEntry> entries = new ArrayList<>();
        for (boolean more = true; more; ) {
            var page =
                    (OmsReply.AuditTrail) oms.apply(new OmsCall.GetAuditTrail(Math.max(number, lastNumber(entries))));
            entries.addAll(page.entries());
            more = page.more();
        }
        return entries;
    }

    private static long lastNumber(List<OmsReply.AuditEntry> entries) {
        return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).number();
    }
}
