package io.kestrel.lab.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.MemoryOutbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Real order-management and matching machines. Nothing moves between them until a test moves it. */
final class Floor {
    private static final Identity ADMIN = new Identity(Scope.ADMIN, "alice", 1);

    /** Order management's time, and how far matching's is from it. */
    long timeMs;

    long skewMs;

    private final Map<String, MemoryOutbox> outboxes = new HashMap<>();
    private final Map<String, List<Block>> blocks = new HashMap<>();
    private final Map<String, Integer> delivered = new HashMap<>();
    private final List<OmsMachine> groups;
    private final List<MatchingMachine> matchers;

    Floor(int omsGroups, int matchingGroups) {
        groups = IntStream.rangeClosed(1, omsGroups)
                .mapToObj(group -> new OmsMachine(group, this::outbox))
                .toList();
        matchers = IntStream.rangeClosed(1, matchingGroups)
                .mapToObj(group -> new MatchingMachine(group, this::outbox))
                .toList();
        matchers.forEach(matcher -> matcher.startRules(2, 0));
    }

    OmsReply change(int group, OmsChange change) {
        return command(
                group,
                new OmsCall.Admin(
                        ADMIN, change, 0, IntStream.range(1, group).boxed().toList()));
    }

    OmsReply command(int group, OmsCall call) {
        OmsMachine oms = groups.get(group - 1);
        OmsReply reply = OmsReply.CODEC.decode(oms.onCommand(OmsCall.CODEC.encode(call), timeMs));
        finish(oms);
        return reply;
    }

    void submit(int group, Consumer<Writer> items) {
        var batch = new Writer();
        items.accept(batch);
        groups.get(group - 1).onSubmit(new LogCommand.Submit(batch.view()), timeMs);
        finish(groups.get(group - 1));
    }

    void match(int group, int matchingGroup) {
        MatchingMachine matcher = matchers.get(matchingGroup - 1);
        String orders = Streams.orders(group, matchingGroup);
        deliver(orders, matcher, block -> matcher.onBlock(orders, block, timeMs + skewMs));
    }

    void settle(int group, int matchingGroup) {
        OmsMachine oms = groups.get(group - 1);
        String receipts = Streams.receipts(matchingGroup, group);
        String results = Streams.results(matchingGroup);
        deliver(receipts, oms, block -> oms.onBlock(receipts, block, timeMs));
        deliver(results, oms, block -> oms.onExcerpt(results, Excerpt.of(block, group, new Writer())) == null);
    }

    /** Those that a reader has not been given before. */
    List<Block> news(String stream, Object reader) {
        List<Block> all = blocks(stream);
        Integer before = delivered.put(stream + " to " + reader, all.size());
        return all.subList(before == null ? 0 : before, all.size());
    }

    /** A ledger that lacks so many of each stream's last blocks. */
    RecordSource ledger(ToIntFunction<String> lag) {
        return (stream, afterId) -> {
            List<Block> all = blocks(stream);
            long lastId = 0;
            for (Block block : all.subList(0, Math.max(0, all.size() - lag.applyAsInt(stream)))) {
                lastId = block.last().id();
                if (lastId > afterId) {
                    return new Piece.Held(block);
                }
            }
            return new Piece.End(lastId, "");
        };
    }

    private void deliver(String stream, Machine to, Predicate<Block> takes) {
        for (Block block : news(stream, to)) {
            assertThat(takes.test(block)).isTrue();
            finish(to);
        }
    }

    private static void finish(Machine machine) {
        while (machine.isPaused()) {
            machine.resume();
        }
    }

    private List<Block> blocks(String stream) {
        List<Block> all = blocks.computeIfAbsent(stream, unused -> new ArrayList<>());
        MemoryOutbox outbox = outbox(stream);
        if (outbox.lastId() > outbox.trimmed().id()) {
            all.add(new Block(outbox.trimmed(), outbox.last(), Writer.copyOf(outbox.written())));
            outbox.clear();
        }
        return all;
    }

    private MemoryOutbox outbox(String stream) {
        return outboxes.computeIfAbsent(stream, unused -> new MemoryOutbox());
    }
}
