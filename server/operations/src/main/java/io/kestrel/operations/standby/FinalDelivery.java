package io.kestrel.operations.standby;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.stream.Machine;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Brings a cut to rest, as a backup is, by delivering what is between its groups. The lost site may have published other messages
 * under the next IDs, so whatever this causes goes into a generation of its own. Matching is halted first, and so cancels the orders.
 */
final class FinalDelivery {
    /** By stream, what the leftovers have caused. */
    final Map<String, List<Block>> caused = new TreeMap<>();

    private final Copy copy;
    private final Position start;
    private final long promotionMs;
    private final Set<String> halted = new HashSet<>();
    private final Deque<Map.Entry<String, Block>> unsentOrders = new ArrayDeque<>();

    /** {@code promotionMs} must be the same whenever this is done again. */
    FinalDelivery(Copy copy, long generation, long promotionMs) {
        this.promotionMs = promotionMs;
        this.copy = copy;
        this.start = Generations.founding(generation);
    }

    void settle() throws IOException {
        for (Copy.Part oms : copy.ofKind("oms")) {
            int number = Streams.source(oms.group);
            List.of(Streams.trades(number), Streams.changes(number), Streams.requests(number))
                    .forEach(stream -> oms.state.jump(stream, start));
            ((OmsMachine) oms.state.machine()).startInterimLife(promotionMs);
            passOn(oms, "");
        }
        deliverStored("receipts");
        deliverStored("results");
        deliverStored("orders");
        // A bust, or the cancels of a session that has ended, may take several rounds.
        while (!unsentOrders.isEmpty()) {
            Map.Entry<String, Block> next = unsentOrders.remove();
            deliver(haltedReceiverOf(next.getKey()), next.getKey(), next.getValue());
        }
    }

    private void deliverStored(String kind) throws IOException {
        for (Map.Entry<String, Reel<Block>> each : new TreeMap<>(copy.streams()).entrySet()) {
            String stream = each.getKey();
            if (Streams.kind(stream).equals(kind)) {
                for (Copy.Part receiver :
                        kind.equals("orders") ? List.of(haltedReceiverOf(stream)) : receiversOf(stream)) {
                    Position received = receiver.state.positions().received(stream);
                    new Stretches(each.getValue())
                            .forEachAfter(
                                    Math.max(received.id(), each.getValue().start()), block -> {
                                        if (block.after().id() == received.id()
                                                && !block.after().equals(received)) {
                                            throw new IllegalStateException(receiver.group + " has other messages of "
                                                    + stream + " than their sender");
                                        }
                                        deliver(receiver, stream, block);
                                    });
                }
            }
        }
    }

    /** An order-management group that is younger than the copy has sent nothing within the cut, and so waits for nothing. */
    private List<Copy.Part> receiversOf(String stream) {
        return copy.receiversOf(stream).stream()
                .filter(copy.parts::containsKey)
                .map(copy::part)
                .toList();
    }

    /** All its earlier results must have been delivered. */
    private Copy.Part haltedReceiverOf(String orders) throws IOException {
        int number = Streams.destination(orders);
        String group = "matching-" + number;
        if (!copy.parts.containsKey(group)) {
            Machine young = copy.add(group).state.machine();
            young.startRules(young.rules().known(), 0);
        }
        Copy.Part matching = copy.part(group);
        if (halted.add(group)) {
            matching.state.machine().startGeneration(Generations.of(start.id()));
            matching.state.jump(Streams.results(number), start);
            copy.ofKind("oms").forEach(oms -> ((OmsMachine) oms.state.machine()).loseResults(number, start.id()));
            Writer halt = new Writer();
            Directive.CODEC.write(new Directive.Restrict(0, TradingState.HALTED, 0), halt.beginMessage());
            halt.endMessage();
            give(matching, orders, Block.of(Position.START, 1, halt.view()));
            // Its supposed sender awaits no receipt for it.
            passOn(matching, Streams.receipts(number, Streams.source(orders)));
        }
        return matching;
    }

    private void deliver(Copy.Part receiver, String stream, Block block) {
        give(receiver, stream, Streams.kind(stream).equals("orders") ? withoutResumes(block) : block);
        passOn(receiver, "");
    }

    /** A resume that was on its way would lift the halt for the orders behind it. So it only asks, and is told of the halt. */
    private static Block withoutResumes(Block orders) {
        Writer out = new Writer();
        Reader all = new Reader().wrap(orders.messages());
        for (Reader message = new Reader(); all.nextMessage(message); out.endMessage()) {
            var bytes = new UnsafeBuffer(message.buffer(), message.position(), message.remaining());
            if (Directive.isOne(message)
                    && Directive.CODEC.decode(bytes) instanceof Directive.SetState wish
                    && wish.instrument() == 0
                    && wish.state() != TradingState.HALTED) {
                Directive.CODEC.write(new Directive.Restrict(0, TradingState.OPEN, wish.place()), out.beginMessage());
            } else {
                out.beginMessage().bytes(bytes);
            }
        }
        return new Block(orders.after(), orders.last(), out.view());
    }

    private void give(Copy.Part receiver, String stream, Block block) {
        Machine machine = receiver.state.machine();
        long timeMs = Math.max(
                receiver.mirror.timeMs(),
                copy.part(Copy.senderOf(stream)).mirror.timeMs());
        boolean taken = Streams.kind(stream).equals("results")
                ? machine.onExcerpt(stream, Excerpt.of(block, Streams.source(receiver.group), new Writer())) == null
                : machine.onBlock(stream, block, timeMs);
        if (!taken) {
            throw new IllegalStateException(receiver.group + " refuses " + stream + " after ID "
                    + block.after().id());
        }
        receiver.state.finish();
    }

    /** Streams go by name, so receipts come before results. The first message of {@code unwanted} is left out. */
    private void passOn(Copy.Part sender, String unwanted) {
        Map<String, Block> written = new TreeMap<>();
        sender.state.takeOutput((stream, block) -> {
            long afterId = block.after().id() + (stream.equals(unwanted) ? 1 : 0);
            if (afterId < block.last().id() && !stream.startsWith("reports-") && !stream.startsWith("book-")) {
                written.put(stream, Blocks.slice(block, afterId, Long.MAX_VALUE).copy());
            }
        });
        written.forEach((stream, block) -> {
            caused.computeIfAbsent(stream, first -> new ArrayList<>()).add(block);
            if (Streams.kind(stream).equals("orders")) {
                unsentOrders.add(Map.entry(stream, block));
            } else {
                receiversOf(stream).forEach(receiver -> deliver(receiver, stream, block));
            }
        });
    }
}
