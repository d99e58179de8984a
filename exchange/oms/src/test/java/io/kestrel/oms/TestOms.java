package io.kestrel.oms;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Image;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Outboxes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One order-management machine with its output, which can be swapped for its own snapshot in mid-traffic. */
public final class TestOms {
    public static final Identity ADMIN = new Identity(Scope.ADMIN, "alice", 1);
    public static final Identity NODE = new Identity(Scope.NODE, "oms-1-a", 1);

    public final int group;
    public OmsMachine machine;
    public long timeMs = 1_000_000;

    /** With none, deadlines go by the date. */
    public long tickMs;

    /** How far {@link #timeMs} is behind the clocks of the other groups. */
    public long behindMs;
    /** How often the last input paused. */
    public int pauses;

    /** By input stream, how much an {@link Exchange} has delivered. */
    final Map<String, Long> receivedIds = new TreeMap<>();

    private Map<String, TestStream> streams = new TreeMap<>();
    private long reportsRead;
    private @Nullable Snapshot snapshot;

    private interface Input<T> {
        T giveTo(OmsMachine machine);
    }

    private record Snapshot(
            Image image, ByteArrayOutputStream bytes, Map<String, TestStream> streams, List<Input<?>> laterInput) {}

    public TestOms(int group) {
        this.group = group;
        machine = new OmsMachine(group, outboxes(streams));
    }

    static Outboxes outboxes(Map<String, TestStream> streams) {
        return name -> streams.computeIfAbsent(name, unused -> new TestStream());
    }

    public TestStream stream(String name) {
        return requireNonNull(streams.get(name), name);
    }

    /** The reports since the last call. */
    public List<Report> reports() {
        TestStream reports = stream(Streams.reports(group));
        Block block = reports.block(reportsRead, reports.lastId());
        reportsRead = reports.lastId();
        return TestStream.decode(block, in -> new Report().read(in));
    }

    /** As a restore does. */
    void leapReportsTo(long id) {
        stream(Streams.reports(group)).restartAfter(id);
        reportsRead = id;
    }

    public List<Trade> trades() {
        return TestStream.decode(stream(Streams.trades(group)).all(), in -> new Trade().read(in));
    }

    public void submit(Consumer<Writer> items) {
        Writer batch = new Writer();
        items.accept(batch);
        long now = timeMs;
        var submit = new LogCommand.Submit(batch.view(), tickMs, 1);
        input(to -> {
            to.onSubmit(submit, now);
            return true;
        });
    }

    public boolean offer(String stream, Block block) {
        Block copy = block.copy();
        long now = timeMs;
        if (stream.startsWith("results-")) {
            return offer(stream, Excerpt.of(copy, group, new Writer())) == null;
        }
        return input(to -> to.onBlock(stream, copy, now));
    }

    NodeMessage.@Nullable Refusal offer(String stream, Excerpt excerpt) {
        return input(to -> Optional.ofNullable(to.onExcerpt(stream, excerpt))).orElse(null);
    }

    public void startRules(int version) {
        long now = timeMs;
        input(to -> {
            to.startRules(version, now);
            return true;
        });
    }

    /** Goes on as after a restore of this very state into a generation, or after a forced admission in an era of that number. */
    void recover(int number, boolean restores) {
        long now = timeMs;
        input(to -> {
            if (restores) {
                to.startGeneration(number);
            }
            to.startEra(restores ? 0 : number, now);
            return true;
        });
    }

    /** A transfer goes as if the lower groups had cleared its key. */
    public OmsReply change(OmsChange change) {
        return command(
                ADMIN,
                new OmsCall.Admin(
                        ADMIN,
                        change,
                        0,
                        IntStream.range(1, group).boxed().toList(),
                        change.setting().isPresent() ? venue().nextAuditNumber() : 0));
    }

    public void apply(OmsChange change) {
        assertThat(change(change)).isEqualTo(new OmsReply.Done(false));
    }

    public OmsReply command(Identity caller, OmsCall call) {
        DirectBuffer body = OmsCall.CODEC.encode(call);
        assertThat(machine.vet(caller, false, body)).isEmpty();
        long now = timeMs;
        return OmsReply.CODEC.decode(input(to -> to.onCommand(body, now)));
    }

    public <R extends OmsReply> R query(OmsCall.Query query, Class<R> type) {
        long digest = machine.digest();
        DirectBuffer reply = machine.onQuery(OmsCall.CODEC.encode(query));
        assertThat(machine.digest()).as("the digest after a query").isEqualTo(digest);
        assertThat(reply.capacity()).isLessThanOrEqualTo(1 << 20);
        return type.cast(OmsReply.CODEC.decode(reply));
    }

    public OmsReply.Venue venue() {
        return query(new OmsCall.GetVenue(), OmsReply.Venue.class);
    }

    public List<Balance> balances(OmsCall.GetBalances from) {
        List<Balance> balances = new ArrayList<>();
        for (OmsCall.GetBalances get = from; ; ) {
            OmsReply.Balances page = query(get, OmsReply.Balances.class);
            balances.addAll(page.balances());
            if (!page.more()) {
                return balances;
            }
            get = get.after(page);
        }
    }

    /** Before the seventh rules, a list does not say whether an order is a stop. */
    OmsReply.Order asListed(OmsReply.Order order) {
        var reply = new OmsReply.OpenOrders(0, 0, 0, List.of(order), false);
        int version = Feature.LISTING_STOPS.isIn(venue().rulesVersion()) ? 7 : 6;
        return ((OmsReply.OpenOrders) OmsReply.CODEC.decode(OmsReply.CODEC.encode(reply, version)))
                .orders()
                .get(0);
    }

    public List<OmsReply.Order> openOrders(int account, long afterRequest) {
        List<OmsReply.Order> orders = new ArrayList<>();
        for (long after = afterRequest; ; after = orders.get(orders.size() - 1).request()) {
            OmsReply.OpenOrders page = query(new OmsCall.GetOpenOrders(account, after), OmsReply.OpenOrders.class);
            orders.addAll(page.orders());
            if (!page.more()) {
                return orders;
            }
        }
    }

    /** Every page's share of every asset. */
    public List<OmsReply.AssetTotal> totals() {
        List<OmsReply.AssetTotal> shares = new ArrayList<>();
        for (OmsCall.GetTotals get = new OmsCall.GetTotals(0, 0); ; ) {
            OmsReply.Totals page = query(get, OmsReply.Totals.class);
            shares.addAll(page.assets());
            if (!page.more()) {
                return shares;
            }
            get = page.next();
        }
    }

    /**
     * Starts a snapshot or reads its next piece. After the last, restores it, replays what has come since, and goes on
     * with that machine instead.
     *
     * @return whether the machine was replaced
     */
    public boolean stepSnapshot(int chunkBytes) {
        if (snapshot == null) {
            snapshot = new Snapshot(machine.image(), new ByteArrayOutputStream(), copyOf(streams), new ArrayList<>());
            return false;
        }
        byte[] piece = new byte[chunkBytes];
        ByteBuffer chunk = ByteBuffer.wrap(piece);
        boolean more = snapshot.image.writeTo(chunk);
        snapshot.bytes.write(piece, 0, chunk.position());
        if (!more) {
            restore(snapshot);
            snapshot = null;
        }
        return !more;
    }

    private static Map<String, TestStream> copyOf(Map<String, TestStream> streams) {
        Map<String, TestStream> copies = new TreeMap<>();
        streams.forEach((name, stream) -> outboxes(copies).named(name).append(stream.all()));
        return copies;
    }

    private static byte[] bytesOf(Image image) {
        var bytes = new ByteArrayOutputStream();
        byte[] piece = new byte[1 << 16];
        for (boolean more = true; more; ) {
            ByteBuffer chunk = ByteBuffer.wrap(piece);
            more = image.writeTo(chunk);
            bytes.write(piece, 0, chunk.position());
        }
        return bytes.toByteArray();
    }

    /** Goes on from its own image, as a restore with {@code --accept-data-loss} would. */
    public void restoreWithLoss(Identity... revoked) throws IOException {
        restoreWithLoss(new LossyRestore(List.of(revoked), List.of()));
    }

    public void restoreWithLoss(LossyRestore kept) throws IOException {
        var bytes = new ByteArrayOutputStream();
        bytes.write(bytesOf(machine.image()));
        bytes.write(Writer.copyOf(LossyRestore.ENVELOPE.seal(kept)).byteArray());
        machine = new OmsMachine(group, outboxes(streams));
        machine.restore(new ByteArrayInputStream(bytes.toByteArray()));
    }

    private void restore(Snapshot from) {
        OmsMachine loaded = new OmsMachine(group, outboxes(copyOf(from.streams)));
        try {
            loaded.restore(new ByteArrayInputStream(from.bytes.toByteArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        OmsMachine restored = applyAndUndo(from.laterInput, loaded, from.streams);
        from.laterInput.forEach(input -> finish(input, restored));
        assertThat(restored.digest()).isEqualTo(machine.digest());
        assertThat(from.streams.keySet()).isEqualTo(streams.keySet());
        from.streams.forEach((name, stream) ->
                assertThat(stream.all()).as(name).isEqualTo(stream(name).all()));
        assertSameAnswers(restored);
        machine = restored;
        streams = from.streams;
    }

    /** Returns the machine that takes over. Its digest comes from the mark, so it is the image that shows whether all was undone. */
    private OmsMachine applyAndUndo(List<Input<?>> inputs, OmsMachine old, Map<String, TestStream> outputBefore) {
        byte[] before = bytesOf(old.image());
        int rules = old.rules().started();
        // New rules cannot be undone. The last input may be left paused.
        for (int at = 0; at < inputs.size() && rules == machine.rules().started(); at++) {
            while (old.isPaused()) {
                old.resume();
            }
            old.mark();
            inputs.get(at).giveTo(old);
        }
        OmsMachine heir = new OmsMachine(group, outboxes(outputBefore));
        heir.takeOverUndone(old);
        old.discard();
        assertThat(Arrays.mismatch(bytesOf(heir.image()), before))
                .as("where the image differs after an undo")
                .isNegative();
        return heir;
    }

    /** A leader stops if its followers, whose processes have other pasts, answer a query differently. */
    private void assertSameAnswers(OmsMachine other) {
        IntStream accounts = query(new OmsCall.GetAccounts(0), OmsReply.Accounts.class).accounts().stream()
                .mapToInt(OmsReply.Account::account)
                .limit(4);
        IntStream.concat(IntStream.of(0, 1), accounts).forEach(subject -> {
            for (DirectBuffer query : AnyQuery.about(subject)) {
                assertThat(other.onQuery(query))
                        .as(() -> OmsCall.CODEC.decode(query).toString())
                        .isEqualTo(machine.onQuery(query));
            }
        });
    }

    private <T> T input(Input<T> input) {
        if (snapshot != null) {
            snapshot.laterInput.add(input);
        }
        return finish(input, machine);
    }

    private <T> T finish(Input<T> input, OmsMachine to) {
        T answer = input.giveTo(to);
        for (pauses = 0; to.isPaused(); pauses++) {
            to.resume();
        }
        return answer;
    }

    public long imageBytes() {
        return bytesOf(machine.image()).length;
    }
}
