package io.kestrel.matching;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.matching.book.BookTuning;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.reference.ReferenceMatcher;
import io.kestrel.stream.MemoryOutbox;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** A matching machine with its outputs kept in memory, beside the reference matcher. */
public final class Venue {
    private static final List<BookTuning> TUNINGS =
            List.of(new BookTuning(40, 200), BookTuning.STANDARD, new BookTuning(1, 0), new BookTuning(300, 1000));

    private final Map<String, MemoryOutbox> outboxes = new HashMap<>();
    public final ReferenceMatcher reference = new ReferenceMatcher();
    private long sequence;
    private int machines;
    int pauses;

    /** The kinds of result that directed trading has given. */
    final Set<String> seen = new HashSet<>();

    /** Of the next entries. A result without a time has no rates or reason either. */
    long timeMs;

    public MatchingMachine machine = newMachine();

    public Venue() {
        this(RulesVersion.KNOWN);
    }

    public Venue(int rules) {
        machine.startRules(rules, 0);
    }

    /** Each is tuned differently from the last, which must change nothing. */
    MatchingMachine newMachine() {
        return new MatchingMachine(
                1,
                name -> outboxes.computeIfAbsent(name, unused -> new MemoryOutbox()),
                TUNINGS.get(machines++ % TUNINGS.size()));
    }

    long lastResultId() {
        return requireNonNull(outboxes.get("results-1")).lastId();
    }

    /** Puts the results stream back to where a snapshot left it, as a node does. */
    void rewindResultsTo(long id) {
        MemoryOutbox results = new MemoryOutbox();
        results.append(new Block(Position.START, new Position(id, 0), new Writer().view()));
        outboxes.put("results-1", results);
    }

    /** Applies one block to both, checks that they agree, and returns its results. */
    public List<String> trade(List<Request> requests) {
        List<String> expected = new ArrayList<>();
        for (Request request : requests) {
            reference.completeAmend(request);
            reference.apply(++sequence, request).forEach(result -> expected.add(describe(result)));
        }
        assertThat(apply(machine, requests)).isEqualTo(expected);
        assertThat(machine.restingOrders()).isEqualTo(reference.restingOrders());
        return expected;
    }

    /** Gives amends what order management would add, by the reference's present book. */
    List<Request> completed(List<Request> requests) {
        requests.forEach(reference::completeAmend);
        return requests;
    }

    public List<String> trade(Request... requests) {
        return trade(List.of(requests));
    }

    public List<String> apply(MatchingMachine target, List<Request> requests) {
        target.onBlock("orders-1-1", block(requests), timeMs);
        return finish(target, Venue::describe);
    }

    /** Like {@link #trade}, for a block in which some requests are marked, and some are followed by a directive. */
    public void tradeDirected(
            List<Request> requests, Predicate<Request> marks, Function<Request, Optional<Directive>> after) {
        List<Result> expected = new ArrayList<>();
        Writer out = new Writer();
        long before = sequence;
        reference.setTime(timeMs);
        expected.addAll(reference.expire(before, timeMs));
        reference.setTime(timeMs);
        for (Request request : requests) {
            reference.completeAmend(request);
            boolean marked = marks.test(request);
            expected.addAll(reference.apply(++sequence, request, marked));
            Writer plain = new Writer();
            request.write(plain);
            Reader prefix = new Reader().wrap(plain.view());
            new Request().readPrefix(prefix);
            int head = prefix.position();
            out.beginMessage()
                    .bytes(plain.view(), 0, head)
                    .u8(plain.view().getByte(head) | (marked ? Directive.PROTECTED : 0))
                    .bytes(plain.view(), head + 1, plain.length() - head - 1)
                    .endMessage();
            after.apply(request).ifPresent(directive -> {
                expected.addAll(reference.follow(++sequence, 1, directive));
                Directive.CODEC.write(directive, out.beginMessage()).endMessage();
            });
        }
        machine.onBlock("orders-1-1", Block.of(Position.START, (int) (sequence - before), out.view()), timeMs);
        requireResults(expected);
    }

    /** Logs silence until the group's orders are pulled, and checks that both agree on those. */
    void loseGroup() {
        List<Result> expected = reference.pull(sequence + 1, account -> true);
        sequence += expected.isEmpty() ? 0 : 1;
        while (!machine.watchedGroups().isEmpty()) {
            machine.onCommand(MatchingCall.CODEC.encode(new MatchingCall.Silence(List.of(1), 1_000)), timeMs);
        }
        requireResults(expected);
    }

    private void requireResults(List<Result> expected) {
        assertThat(finish(machine, this::describeFully))
                .isEqualTo(expected.stream().map(this::describeFully).toList());
        assertThat(machine.restingOrders()).isEqualTo(reference.restingOrders());
        expected.forEach(result ->
                seen.add(result.auction ? "auction" : result.kind + " " + result.reason + " " + result.to.indirect));
    }

    /** Logs the time alone, and checks that both agree on what expires. */
    void tick() {
        reference.setTime(timeMs);
        machine.onCommand(MatchingCall.CODEC.encode(new MatchingCall.Expire(0)), timeMs);
        requireResults(reference.expire(sequence, timeMs));
    }

    private String describeFully(Result result) {
        return describe(result)
                + (timeMs == 0
                        ? ""
                        : " " + result.reason + " " + result.auction + " " + result.to.indirect + " " + result.stop);
    }

    private List<String> finish(MatchingMachine target, Function<Result, String> describe) {
        while (target.isPaused()) {
            pauses++;
            target.resume();
        }
        return drain("results-1", message -> describe.apply(new Result().read(message)));
    }

    public <T> List<T> drain(String stream, Function<Reader, T> decoder) {
        MemoryOutbox outbox = requireNonNull(outboxes.get(stream));
        List<T> decoded = new ArrayList<>();
        Reader message = new Reader();
        for (Reader messages = new Reader().wrap(outbox.written()); messages.nextMessage(message); ) {
            decoded.add(decoder.apply(message));
        }
        outbox.clear();
        return decoded;
    }

    public static Block block(List<Request> requests) {
        Writer out = new Writer();
        for (Request request : requests) {
            request.write(out.beginMessage());
            out.endMessage();
        }
        return Block.of(new Position(0, 0), requests.size(), out.view());
    }

    private static String describe(Result result) {
        String common = "#" + result.sequence + " i" + result.instrument + " " + result.kind + " " + result.account
                + "/" + result.request + " x" + result.quantity;
        if (result.kind == Result.Kind.AMENDED) {
            return common + " leaves " + result.open + " @" + result.price;
        }
        return result.kind != Result.Kind.FILL
                ? common
                : common + (result.takerBuys ? " from " : " to ") + result.makerAccount + "/" + result.makerRequest
                        + " @" + result.price
                        + ((result.makerRate | result.takerRate) == 0
                                ? ""
                                : " for " + result.makerRate + "/" + result.takerRate);
    }
}
