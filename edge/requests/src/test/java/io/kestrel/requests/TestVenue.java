package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.RangeUnavailableException;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.LossyRestore;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outbox;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Two groups of each kind, whose streams are delivered late and at random. It keeps what the record should say. */
final class TestVenue {
    static final int GROUPS = 2;
    static final int ACCOUNTS = 6;
    static final List<Instrument> INSTRUMENTS =
            List.of(new Instrument(1, "A", "1", "1", 1), new Instrument(2, "B", "1", "1", 2));
    private static final Identity ADMIN = new Identity(Scope.ADMIN, "alice", 1);

    /** By time, each instrument's bids and asks as matching had them. */
    final NavigableMap<Long, List<Map<Long, BigInteger>>> books = new TreeMap<>();

    /** Every request, as it was sent, with its time. */
    final List<Map.Entry<Request, Long>> sent = new ArrayList<>();

    /** Streams that are not delivered for now. */
    final Set<String> held = new HashSet<>();

    long timeMs = 1_800_000_000_000L;

    /** How far matching's clocks are ahead of that. */
    long skewMs;

    /** As one does that accepts a loss. */
    boolean restoresHalted;

    private final SplittableRandom random;
    private final Map<String, Kept> streams = new HashMap<>();
    private final Map<String, Long> delivered = new HashMap<>();
    private final List<OmsMachine> oms = new ArrayList<>();
    private final List<MatchingMachine> matching = new ArrayList<>();
    private final long[] numbers = new long[ACCOUNTS + 1];
    private int generation = 1;
    private int era;

    /** A stream that keeps everything. */
    static final class Kept implements Outbox {
        private final Writer message = new Writer();
        final List<Block> blocks = new ArrayList<>();
        Position start = Position.START;
        Position trimmed = Position.START;

        @Override
        public Writer begin() {
            return message.clear().beginMessage();
        }

        @Override
        public void end() {
            message.endMessage();
            append(Block.of(last(), 1, Writer.copyOf(message.view())));
        }

        @Override
        public void append(Block block) {
            blocks.add(block);
        }

        @Override
        public long lastId() {
            return last().id();
        }

        @Override
        public Position last() {
            return blocks.isEmpty() ? start : blocks.get(blocks.size() - 1).last();
        }

        @Override
        public Position trimmed() {
            return trimmed;
        }

        Block after(long id, int most) {
            List<Block> next = blocks.stream().skip(id - start.id()).limit(most).toList();
            Writer all = new Writer();
            next.forEach(block -> all.bytes(block.messages()));
            return Block.of(next.isEmpty() ? last() : next.get(0).after(), next.size(), all.view());
        }
    }

    /** With none, deadlines go by the date. */
    long tickMs;

    TestVenue(long seed, int rules) {
        random = new SplittableRandom(seed);
        for (int group = 1; group <= GROUPS; group++) {
            oms.add(new OmsMachine(group, this::stream));
            matching.add(new MatchingMachine(group, this::stream));
        }
        startRules(rules);
        for (int group = 1; group <= GROUPS; group++) {
            command(group, new OmsCall.SetMemory(0, 0, GROUPS, GROUPS));
            change(group, new OmsChange.SetSupplyCap(1L << 60));
            change(group, new OmsChange.ListInstruments(INSTRUMENTS));
            change(group, new OmsChange.AddAccounts(new AccountRange(group, ACCOUNTS, GROUPS)));
        }
        for (int account = 1; account <= ACCOUNTS; account++) {
            for (int asset = 0; asset <= 2; asset++) {
                change(
                        groupOf(account),
                        new OmsChange.Transfer(
                                account + "/" + asset,
                                List.of(new OmsChange.Movement(account, asset, 1_000_000_000)),
                                timeMs));
            }
            Writer batch = new Writer();
            Submission.login(batch, account, 1L << 30, serialOf(account), 1, Submission.TAKE_OVER);
            submit(groupOf(account), batch);
        }
    }

    static int groupOf(int account) {
        return (account - 1) % GROUPS + 1;
    }

    static int serialOf(int account) {
        return account * 100;
    }

    OmsReply.Date date() {
        return new OmsReply.Date(timeMs, "");
    }

    OmsMachine oms(int group) {
        return oms.get(group - 1);
    }

    Kept stream(String name) {
        return streams.computeIfAbsent(name, unused -> new Kept());
    }

    void startRules(int version) {
        Stream.<Machine>concat(oms.stream(), matching.stream()).forEach(machine -> {
            machine.startRules(version, timeMs);
            finish(machine);
        });
    }

    /** Each step is a millisecond. */
    void trade(int steps) {
        for (int step = 0; step < steps; step++) {
            timeMs++;
            for (int count = random.nextInt(4); count > 0; count--) {
                send(randomRequest());
            }
            if (random.nextInt(100) == 0) {
                command(1 + random.nextInt(GROUPS), new OmsCall.SealRequests());
            }
            deliver(random::nextBoolean);
        }
    }

    void drain() {
        for (int round = 0; round < 3; round++) {
            timeMs++;
            deliver(() -> true);
        }
    }

    /** Gives it its account's next number. */
    void send(Request request) {
        request.number = ++numbers[request.account];
        sendAsItIs(request);
    }

    void sendAsItIs(Request request) {
        Writer batch = new Writer();
        Submission.request(batch, 1, request);
        submit(groupOf(request.account), batch);
        sent.add(Map.entry(new Request().read(new Reader().wrap(batch.view(), 2, batch.length() - 2)), timeMs));
    }

    List<Report> reportsOf(int account) {
        return stream(Streams.reports(groupOf(account))).blocks.stream()
                .map(block -> new Report()
                        .read(new Reader()
                                .wrap(block.messages(), 1, block.messages().capacity() - 1)))
                .filter(report -> report.account == account)
                .toList();
    }

    void command(int group, OmsCall call) {
        assertThat(ask(group, call)).isInstanceOf(OmsReply.Done.class);
    }

    OmsReply ask(int group, OmsCall call) {
        OmsReply reply = OmsReply.CODEC.decode(oms.get(group - 1).onCommand(OmsCall.CODEC.encode(call), timeMs));
        finish(oms.get(group - 1));
        return reply;
    }

    Upstream upstream(int group) {
        Kept stream = stream(Streams.requests(group));
        return new Upstream() {
            @Override
            public Block read(long afterId) {
                if (afterId < stream.trimmed.id()) {
                    throw new RangeUnavailableException(
                            "requests", NodeMessage.Absence.TRIMMED, stream.trimmed.id(), stream.lastId());
                }
                return stream.after(afterId, 1 + random.nextInt(500));
            }

            @Override
            public OmsReply.RequestRecord state() {
                return (OmsReply.RequestRecord) query(group, new OmsCall.GetRequestRecord());
            }
        };
    }

    /** The first group gets a new leader. */
    void elect() {
        oms.get(0).startEra(era, ++timeMs);
        finish(oms.get(0));
    }

    /** The first account sends so many requests, a millisecond apart, which go no further than its group. */
    void refuse(boolean underNewLeader, int requests) {
        if (underNewLeader) {
            elect();
        }
        for (int count = 0; count < requests; count++) {
            Request request = new Request();
            request.account = 1;
            timeMs++;
            send(request);
        }
    }

    void trim(int group) {
        stream(Streams.requests(group)).trimmed =
                stream(Streams.requests(group)).last();
    }

    /** The first group does something that reaches no other, and then loses it: to a restore, or else to a forced admission. */
    void lose(Runnable lost, boolean restores) throws IOException {
        lose(lost, () -> {}, restores);
    }

    /** In place of what is lost, the survivor has entries that were never committed. */
    void lose(Runnable lost, Runnable uncommitted, boolean restores) throws IOException {
        ByteBuffer saved = ByteBuffer.allocate(16 << 20);
        for (var image = oms.get(0).image(); image.writeTo(saved); ) {
            assertThat(saved.hasRemaining()).isTrue();
        }
        Kept stream = stream(Streams.requests(1));
        int kept = stream.blocks.size();
        long[] numbersBefore = numbers.clone();
        lost.run();
        System.arraycopy(numbersBefore, 0, numbers, 0, numbers.length);
        stream.blocks.subList(restores ? 0 : kept, stream.blocks.size()).clear();
        if (restores) {
            stream.start = stream.trimmed = new Position(Generations.start(++generation), 0);
        }
        oms.set(0, new OmsMachine(1, this::stream)).discard();
        if (restoresHalted) {
            saved.put(Writer.copyOf(LossyRestore.ENVELOPE.seal(new LossyRestore(List.of(), List.of())))
                    .byteArray());
        }
        oms.get(0).restore(new ByteArrayInputStream(saved.array(), 0, saved.position()));
        if (restoresHalted) {
            oms.get(0).startGeneration(generation);
        }
        uncommitted.run();
        era += restores ? 0 : 7;
        elect();
    }

    private <T> T anyOf(T[] values) {
        return values[random.nextInt(values.length)];
    }

    Request randomRequest() {
        Request request = new Request();
        request.account = 1 + random.nextInt(ACCOUNTS);
        request.instrument = random.nextInt(40) == 0 ? 0 : 1 + random.nextInt(2);
        request.action = random.nextInt(3) > 0 ? Action.NEW : anyOf(Action.values());
        request.instrument = request.action == Action.CANCEL_ALL && random.nextBoolean() ? 0 : request.instrument;
        request.tif = random.nextInt(3) > 0 ? TimeInForce.GTC : anyOf(TimeInForce.values());
        request.buy = random.nextBoolean();
        request.price = (request.buy ? 93 : 98) + random.nextLong(10);
        request.quantity = random.nextInt(30) == 0 ? 1L << 50 : random.nextLong(20);
        request.target = numbers[request.account] - random.nextInt(5);
        request.deadlineMs = random.nextInt(5) == 0 ? timeMs - 1 + random.nextInt(9) : 0;
        if (request.entersOrder()) {
            request.stopPrice = random.nextInt(5) == 0 ? 96 + random.nextLong(8) : 0;
            request.expiryMs = random.nextInt(9) == 0 ? timeMs + random.nextInt(50) : 0;
            request.options = random.nextInt(9) == 0 ? random.nextInt(8) : 0;
        }
        return request;
    }

    private void deliver(BooleanSupplier due) {
        for (int from = 1; from <= GROUPS; from++) {
            for (int to = 1; to <= GROUPS; to++) {
                deliver(due, Streams.orders(from, to), matching.get(to - 1), to);
                deliver(due, Streams.receipts(from, to), oms.get(to - 1), to);
                deliver(due, Streams.results(from), oms.get(to - 1), to);
            }
        }
        books.put(
                timeMs + skewMs,
                INSTRUMENTS.stream()
                        .flatMap(one -> Stream.of(levels(one, true), levels(one, false)))
                        .toList());
    }

    private void deliver(BooleanSupplier due, String name, Machine receiver, int number) {
        Block block = stream(name).after(delivered.getOrDefault(name + ">" + number, 0L), Integer.MAX_VALUE);
        if (due.getAsBoolean()
                && !held.contains(name)
                && block.count() > 0
                && (name.startsWith("results")
                        ? receiver.onExcerpt(name, Excerpt.of(block, number, new Writer())) == null
                        : receiver.onBlock(name, block, name.startsWith("orders") ? timeMs + skewMs : timeMs))) {
            finish(receiver);
            delivered.put(name + ">" + number, block.last().id());
        }
    }

    private Map<Long, BigInteger> levels(Instrument instrument, boolean buy) {
        DirectBuffer query = BookCall.CODEC.encode(new BookCall.GetLevels(instrument.id(), buy, 0));
        Map<Long, BigInteger> levels = new TreeMap<>();
        for (boolean more = true; more; ) {
            BookCall.Page page = BookCall.Page.CODEC.decode(
                    matching.get(instrument.matchingGroup() - 1).onQuery(query));
            for (BookCall.Level level : page.levels()) {
                levels.put(level.price(), level.lots());
                query = BookCall.CODEC.encode(new BookCall.GetLevels(instrument.id(), buy, level.price()));
            }
            more = page.more();
        }
        return levels;
    }

    OmsReply query(int group, OmsCall.Query query) {
        return OmsReply.CODEC.decode(oms.get(group - 1).onQuery(OmsCall.CODEC.encode(query)));
    }

    void change(int group, OmsChange change) {
        long next = ((OmsReply.Venue) query(group, new OmsCall.GetVenue())).nextAuditNumber();
        command(group, new OmsCall.Admin(ADMIN, change, 0, List.of(GROUPS + 1 - group), next));
    }

    void submit(int group, Writer batch) {
        oms.get(group - 1).onSubmit(new LogCommand.Submit(batch.view(), tickMs, 1), timeMs);
        finish(oms.get(group - 1));
    }

    private static void finish(Machine machine) {
        while (machine.isPaused()) {
            machine.resume();
        }
    }
}
