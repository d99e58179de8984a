package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.protocol.machine.MatchingCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Order-management groups wired to real matching groups. Nothing moves between them until a test moves it. */
public final class Exchange {
    static final int INSTRUMENTS = 4;

    /** How far the matching groups' clocks are behind order management's. */
    public static final long CLOCK_LAG_MS = 7;

    public final List<TestOms> groups = new ArrayList<>();
    private final List<MatchingMachine> matchers = new ArrayList<>();
    private final Map<String, TestStream> matchingStreams = new TreeMap<>();
    private final Map<String, Long> delivered = new HashMap<>();

    /** Under the newest rules. */
    public Exchange(int omsGroups, int matchingGroups, int accounts) {
        this(OmsMachine.RULES_VERSION, omsGroups, matchingGroups, accounts);
    }

    public Exchange(int omsGroups, int matchingGroups, int accounts, List<Instrument> instruments) {
        this(OmsMachine.RULES_VERSION, omsGroups, matchingGroups, accounts, instruments);
    }

    public static Exchange underRules(int rules, int omsGroups, int matchingGroups, int accounts) {
        return new Exchange(rules, omsGroups, matchingGroups, accounts);
    }

    public static Exchange underRules(
            int rules, int omsGroups, int matchingGroups, int accounts, List<Instrument> instruments) {
        return new Exchange(rules, omsGroups, matchingGroups, accounts, instruments);
    }

    private Exchange(int rules, int omsGroups, int matchingGroups, int accounts) {
        this(
                rules,
                omsGroups,
                matchingGroups,
                accounts,
                IntStream.rangeClosed(1, INSTRUMENTS)
                        .mapToObj(id -> new Instrument(id, "I" + id, "0.01", "1", (id - 1) % matchingGroups + 1))
                        .toList());
    }

    private Exchange(int rules, int omsGroups, int matchingGroups, int accounts, List<Instrument> instruments) {
        for (int group = 1; group <= matchingGroups; group++) {
            matchers.add(new MatchingMachine(group, TestOms.outboxes(matchingStreams)));
        }
        for (int group = 1; group <= omsGroups; group++) {
            groups.add(new TestOms(group));
        }
        startRules(rules);
        for (TestOms replica : groups) {
            replica.apply(new OmsChange.SetSupplyCap(Long.MAX_VALUE / omsGroups));
            replica.apply(new OmsChange.ListInstruments(instruments));
            replica.apply(new OmsChange.AddAccounts(new AccountRange(replica.group, accounts, omsGroups)));
        }
    }

    int matchingGroupOf(int instrument) {
        return (instrument - 1) % matchers.size() + 1;
    }

    /** As a leader's entry does, unless this version or a later one is in force. */
    public Exchange startRules(int version) {
        if (version > groups.get(0).machine.rules().started()) {
            groups.forEach(oms -> oms.startRules(version));
            matchers.forEach(matcher -> matcher.startRules(version, 0));
        }
        return this;
    }

    public MatchingMachine matcher(int group) {
        return matchers.get(group - 1);
    }

    Exchange startRules2() {
        return startRules(2);
    }

    public TestOms groupOf(int account) {
        return groups.get((account - 1) % groups.size());
    }

    /** Logged on, with this much of assets 0 and 1. */
    public TradingDesk fundedDesk(int account, long funds, int options) {
        return new TradingDesk(groupOf(account), account)
                .deposit(0, funds)
                .deposit(1, funds)
                .logIn(options);
    }

    /** Matches up to {@code limit} more of a group's orders, and returns how many. */
    public long match(TestOms oms, int matchingGroup, int limit) {
        String name = Streams.orders(oms.group, matchingGroup);
        Block block = next(name, oms.stream(name), limit);
        MatchingMachine matcher = matchers.get(matchingGroup - 1);
        matcher.beforeBlock(oms.tickMs, oms.tickMs != 0, 0);
        matcher.onBlock(name, block, oms.timeMs + oms.behindMs - CLOCK_LAG_MS);
        while (matcher.isPaused()) {
            matcher.resume();
        }
        delivered.put(name, block.last().id());
        return block.count();
    }

    /** Offers up to {@code limit} more receipts or results. Returns them, or nothing if they must wait. */
    public Optional<Block> deliver(String stream, TestOms oms, int limit) {
        String link = stream + " to " + oms.group;
        Block block = next(link, output(stream), limit);
        if (!oms.offer(stream, block)) {
            return Optional.empty();
        }
        delivered.put(link, block.last().id());
        oms.receivedIds.put(stream, block.last().id());
        return Optional.of(block);
    }

    TestStream output(String stream) {
        return matchingStreams.computeIfAbsent(stream, unused -> new TestStream());
    }

    /** As a restore does. */
    void leapResults(int matchingGroup, long id) {
        output(Streams.results(matchingGroup)).restartAfter(id);
        groups.forEach(oms -> delivered.put(Streams.results(matchingGroup) + " to " + oms.group, id));
    }

    /** As a forced admission does, once all that was delivered is trimmed. Returns false, having changed nothing, if matching objects. */
    boolean force(TestOms survivor) {
        List<LostExchange> lost = new ArrayList<>();
        for (int group = 1; group <= matchers.size(); group++) {
            lost.addAll(judge(spanOf(survivor, group)));
        }
        if (lost.size() < matchers.size()) {
            return false;
        }
        for (LostExchange each : lost) {
            LostExchange.Span span = each.span();
            long unsent = span.ordersTaken().id() - span.ordersHeld().id();
            if (unsent > 0) {
                survivor.stream(span.orders()).restartAfter(span.ordersTaken().id());
            }
            if (!span.isEmpty()) {
                survivor.machine.goOnAfter(
                        each,
                        unsent,
                        span.receiptsHeldId() < span.receiptsTrimmed().id());
            }
        }
        survivor.machine.startEra(1_800_000_000, survivor.timeMs);
        groups.set(survivor.group - 1, survivor);
        return true;
    }

    LostExchange.Span spanOf(TestOms survivor, int matchingGroup) {
        String orders = Streams.orders(survivor.group, matchingGroup);
        String receipts = Streams.receipts(matchingGroup, survivor.group);
        return new LostExchange.Span(
                survivor.group,
                matchingGroup,
                survivor.stream(orders).last(),
                new Position(delivered.getOrDefault(orders, 0L), 0),
                survivor.receivedIds.getOrDefault(receipts, 0L),
                new Position(delivered.getOrDefault(receipts + " to " + survivor.group, 0L), 0));
    }

    List<LostExchange> judge(LostExchange.Span span) {
        MatchingMachine matcher = matcher(span.matchingGroup());
        DirectBuffer query = MatchingCall.CODEC.encode(new MatchingCall.CanDoWithout(span));
        DirectBuffer reply = matcher.onQuery(query);
        assertThat(matcher.onQueryAgain(query, matcher.extentOf(query, reply)))
                .as("a follower's answer")
                .isEqualTo(reply);
        return LostExchange.Verdict.CODEC.decode(reply).dispensable();
    }

    public void drain() {
        for (int group = 1; group <= matchers.size(); group++) {
            for (TestOms oms : groups) {
                match(oms, group, Integer.MAX_VALUE);
            }
            for (TestOms oms : groups) {
                deliver(Streams.receipts(group, oms.group), oms, Integer.MAX_VALUE);
                assertThat(deliver(Streams.results(group), oms, Integer.MAX_VALUE))
                        .isPresent();
            }
        }
    }

    private Block next(String link, TestStream stream, int limit) {
        long afterId = delivered.getOrDefault(link, 0L);
        return stream.block(afterId, Math.min(stream.lastId(), afterId + limit));
    }
}
