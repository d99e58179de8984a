package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.CutoffPlanner;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** All that a stopped keeper's copy can give to a promotion. Call the methods in their order here. It may be done again from the start. */
public final class FinalCut implements AutoCloseable {
    private final Copy copy;
    private final long highestGeneration;
    private final Map<String, Positions> cut = new TreeMap<>();
    private final Map<String, Long> seenIds = new HashMap<>();
    private final List<String> lostChanges = new ArrayList<>();
    private final Map<String, List<Reel.Range>> unreadGaps;
    private final Set<Identity> revoked = new LinkedHashSet<>();
    private Map<String, List<Block>> caused = Map.of();
    private long closedMs;
    private long latestMs;

    /** Replays the logs as far as they agree. {@code givenUp} names the losses that the operator accepts, as GROUP:ENTRY or STREAM:ID. */
    public FinalCut(KeeperFolder folder, Set<String> givenUp) throws IOException {
        copy = Copy.open(folder.promotable()
                .orElseThrow(() -> new KestrelException(
                        folder.keeper().name() + " has no whole copy of the cluster, so its site cannot be promoted")));
        highestGeneration = Copy.checkpointIn(folder.resumable().orElseThrow()).groups().stream()
                .mapToLong(group -> group.life() / Epoch.FIRST_LIFE)
                .max()
                .orElseThrow();
        copy.advanceToTheEnd();
        unreadGaps = copy.unreadGaps();
        requireLossesAccepted(folder.keeper().name(), givenUp);
        if (!copy.flaw().isEmpty()) {
            throw new KestrelException("what can be read of " + copy.folder + " is no cut: " + copy.flaw());
        }
        for (Copy.Part part : copy.parts.values()) {
            cut.put(part.group, part.state.positions());
            latestMs = Math.max(latestMs, part.mirror.timeMs());
            for (long index = part.mirror.index();
                    index < part.log.lastIndex();
                    index = part.cursor.after(index).lastIndex()) {
                part.mirror.forEachUnapplied(
                        part.cursor.after(index),
                        (command, timeMs) -> noteLost(part.group, LogCommand.CODEC.decode(command), timeMs));
            }
        }
    }

    /** The latest that the keeper has followed. */
    public long highestGeneration() {
        return highestGeneration;
    }

    /** Keys that were revoked after the cut. */
    public List<Identity> revoked() {
        return List.copyOf(revoked);
    }

    /** The time of the last closing after the cut, or zero. */
    public long closedMs() {
        return closedMs;
    }

    /** The latest time in the logs, which may go on after the cut. It may be a guess. */
    public long latestMs() {
        return latestMs;
    }

    /** Delivers what is between the groups, under the IDs of a generation that is used for nothing else. */
    public void settle(long generation, long promotionMs) throws IOException {
        FinalDelivery leftovers = new FinalDelivery(copy, generation, Math.max(promotionMs, latestMs));
        leftovers.settle();
        caused = leftovers.caused;
    }

    /** Of these trades and changes streams, all up to the cut counts, and what {@link #settle} has added. */
    public Cutoff cutoff(List<String> streams, long generation) {
        Map<String, Long> keptIds = new HashMap<>();
        for (String stream : streams) {
            // Its sender may be younger than the copy.
            Positions sender = cut.get(Copy.senderOf(stream));
            keptIds.put(
                    stream, sender == null ? 0 : sender.output(stream).last().id());
        }
        Map<String, Long> interimIds = new HashMap<>();
        caused.forEach((stream, blocks) ->
                interimIds.put(stream, blocks.get(blocks.size() - 1).last().id()));
        return CutoffPlanner.ofPromotion(keptIds, interimIds, generation);
    }

    public List<String> groups() {
        return List.copyOf(copy.parts.keySet());
    }

    public Machine machineOf(String group) {
        return copy.part(group).state.machine();
    }

    /** What is kept and what is lost, in lines. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        cut.keySet()
                .forEach(group -> lines.add(group + ": kept through "
                        + Instant.ofEpochMilli(copy.part(group).mirror.timeMs())));
        new TreeMap<>(copy.streams()).forEach((stream, reel) -> {
            if (stream.startsWith("orders-")) {
                lines.add(stream + ": matched through ID " + receivedId(stream) + "; the orders among the next "
                        + (reel.end() - receivedId(stream)) + " are cancelled");
            } else if (stream.startsWith("results-") || Ledgers.isRecorded(stream)) {
                lines.add(stream + ": kept through ID " + reel.end());
            }
            if (seenIds.getOrDefault(stream, 0L) > reel.end() && !stream.startsWith("receipts-")) {
                lines.add(stream + ": LOST, IDs " + (reel.end() + 1) + " to " + seenIds.get(stream));
            }
        });
        caused.forEach((stream, blocks) -> {
            if (stream.startsWith("trades-")) {
                lines.add(
                        stream + ": " + blocks.stream().mapToLong(Block::count).sum()
                                + " more trades of the kept results are settled now, from ID "
                                + (blocks.get(0).after().id() + 1)
                                + ". They keep their trade IDs, under which the old site may have published them too");
            }
        });
        lines.addAll(lostChanges);
        return lines;
    }

    /** The streams that an operator may need as files. */
    public List<String> exported() {
        return Stream.concat(copy.streams().keySet().stream(), caused.keySet().stream())
                .filter(stream -> !stream.startsWith("receipts-") && !stream.startsWith("requests-"))
                .distinct()
                .sorted()
                .toList();
    }

    /** Visits the orders that matching had yet to take, or the messages that a consumer may not have read. */
    public void export(String stream, Consumer<Block> visitor) throws IOException {
        Reel<Block> reel = copy.streams().get(stream);
        if (reel != null) {
            var held = new Stretches(reel);
            long afterId =
                    Copy.isPublished(stream) ? copy.trimmedId(stream) : Math.max(receivedId(stream), reel.start());
            for (Reel.Range gap : unreadGaps.getOrDefault(stream, List.of())) {
                held.forEachBetween(afterId, gap.after(), visitor);
                afterId = gap.last();
            }
            held.forEachAfter(afterId, visitor);
        }
        caused.getOrDefault(stream, List.of()).forEach(visitor);
    }

    public void writeSnapshot(String group, Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(PrivateFiles.file(file))) {
            for (Iterator<ByteBuffer> chunks = copy.part(group).mirror.snapshot(); chunks.hasNext(); ) {
                ByteBuffer chunk = chunks.next();
                out.write(chunk.array(), chunk.arrayOffset(), chunk.limit());
            }
        }
    }

    /** Gives the site's stopped ledger the rest of the record, and has its trades and changes go on after {@code next}. */
    public void record(NodeConfig ledger, String cluster, Position next, Consumer<String> report) throws IOException {
        try (FarRecord record = new FarRecord(copy, ledger, Database.of(ledger), cluster)) {
            record.finish();
            for (Copy.Part oms : copy.ofKind("oms")) {
                for (Positions.Output output : oms.state.positions().outputs()) {
                    if (record.isRecorded(output.stream())) {
                        finish(record, output.stream(), next, report);
                    }
                }
            }
        } catch (SQLException e) {
            throw new KestrelException(
                    ledger.name() + "'s database: " + e.getMessage() + "\nMend it or empty it, and run this again.", e);
        }
    }

    @Override
    public void close() {
        copy.discard();
    }

    private void finish(FarRecord record, String stream, Position next, Consumer<String> report)
            throws IOException, SQLException {
        Position end =
                requireNonNull(cut.get(Copy.senderOf(stream))).output(stream).last();
        Position posted = record.endOf(stream);
        List<Block> blocks = caused.getOrDefault(stream, List.of());
        if (!posted.equals(end) && Generations.of(posted.id()) <= highestGeneration && Ledgers.isRecorded(stream)) {
            report.accept(
                    "the ledger has " + stream + " through ID " + posted.id() + ", although the cut is at " + end.id());
        }
        if (!blocks.isEmpty()) {
            record.jump(stream, blocks.get(0).after());
        }
        for (Block block : blocks) {
            posted = record.endOf(stream);
            if (block.after().id() <= posted.id() && posted.id() < block.last().id()) {
                Block rest = Blocks.slice(block, posted.id(), Long.MAX_VALUE);
                if (rest.after().equals(posted)) {
                    record.post(stream, rest);
                }
            }
        }
        if (Ledgers.isRecorded(stream)) {
            record.jump(stream, next);
        }
    }

    private long receivedId(String orders) {
        Positions matching = cut.get("matching-" + Streams.destination(orders));
        return matching == null ? 0 : matching.received(orders).id();
    }

    private void requireLossesAccepted(String keeper, Set<String> givenUp) {
        Map<String, String> losses = new TreeMap<>();
        for (Copy.Part part : copy.parts.values()) {
            part.log.loss().ifPresent(loss -> losses.put(part.group + ":" + (part.log.lastIndex() + 1), loss));
        }
        Map<String, String> unread = new TreeMap<>();
        unreadGaps.forEach((stream, gaps) -> gaps.forEach(gap -> unread.put(
                stream + ":" + (gap.after() + 1),
                "the copy of " + stream + " lacks IDs " + (gap.after() + 1) + " to " + gap.last())));
        List<String> names = Stream.concat(losses.keySet().stream(), unread.keySet().stream())
                .toList();
        if (!givenUp.containsAll(names)) {
            throw new KestrelException("at " + keeper + ", "
                    + sentence(
                            losses, "They may hold confirmed withdrawals and revocations, which a promotion would undo")
                    + sentence(
                            unread,
                            "A consumer may not have read those. The ledger has trades and changes, but no results")
                    + "If the other site can be started, start it and the keeper, which fetches them again."
                    + " Otherwise give them up with --accept-lost-log " + String.join(",", names));
        }
        losses.values().forEach(loss -> lostChanges.add("LOST, with any withdrawals and revocations: " + loss));
        unread.values().forEach(loss -> lostChanges.add("LOST to a consumer that had not read them: " + loss));
    }

    private static String sentence(Map<String, String> losses, String meaning) {
        return losses.isEmpty() ? "" : String.join("; ", losses.values()) + ". " + meaning + ".\n";
    }

    private void noteLost(String group, LogCommand command, long timeMs) {
        latestMs = Math.max(latestMs, timeMs);
        if (command instanceof LogCommand.Append append) {
            seenIds.merge(append.stream(), append.block().last().id(), Math::max);
        } else if (command instanceof LogCommand.Intake intake) {
            seenIds.merge(intake.stream(), intake.excerpt().last().id(), Math::max);
        } else if (command instanceof LogCommand.Revoke revoke) {
            revoked.add(revoke.key());
        } else if (command instanceof LogCommand.Call call && group.startsWith("oms-")) {
            noteLost(group, OmsCall.CODEC.decode(call.body()), timeMs);
        }
    }

    private void noteLost(String group, OmsCall call, long timeMs) {
        if (call instanceof OmsCall.CloseDays) {
            closedMs = Math.max(closedMs, timeMs);
        } else if (call instanceof OmsCall.Admin admin) {
            if (admin.change() instanceof OmsChange.Revoke revoke) {
                revoked.add(revoke.key());
            } else {
                // A transfer's ID is its sender's text, which must not forge a line.
                String text = (admin.by().subject() + ": " + admin.change()).replaceAll("\\p{Cc}", "?");
                lostChanges.add(group + ": LOST, asked for by " + text.substring(0, Math.min(text.length(), 300)));
            }
        }
    }
}
