package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;

/** A seller whose orders expire, a buyer, and a reader who closes days. With two order-management groups, each trader is in one. */
final class DatedFloor {
    final TradingFloor floor;
    final World world;
    final Seat seller;
    final Seat buyer;

    DatedFloor(int omsGroups, long seed) {
        floor = new TradingFloor(omsGroups, 1L << 30, 1L << 30, seed);
        world = floor.world;
        seller = floor.logOn(FIRST_ACCOUNT, WATCHED);
        buyer = floor.logOn(FIRST_ACCOUNT + 1, OTHER);
    }

    long trueMs() {
        return floor.desk.trueEpochMillis();
    }

    List<SimHost> hostsOf(String group) {
        return floor.exchange.group(group).hosts();
    }

    /** Returns the request's number. */
    long sell(long expiryMs) {
        Request sell = TradingFloor.request(false, GTC);
        sell.expiryMs = expiryMs;
        seller.sent++;
        return seller.session.send(sell);
    }

    long buy() {
        buyer.sent++;
        return buyer.session.send(TradingFloor.request(true, IOC));
    }

    void settle() {
        floor.await(
                "all are answered", () -> seller.answers.size() == seller.sent && buyer.answers.size() == buyer.sent);
        world.runFor(World.SECONDS);
    }

    void closeDays(long readerMs, Consumer<OmsReply> then) {
        floor.exchange.operator().callOms(1, new OmsCall.CloseDays(readerMs), OmsReply.class, then);
    }

    List<Trade> trades() {
        return floor.exchange.wiretap().stream(Streams.trades(floor.usual.groups("oms")))
                .decode(in -> new Trade().read(in));
    }

    List<Long> closingsMs() {
        return floor.exchange.wiretap().stream(Streams.changes(1)).decode(Change.CODEC::read).stream()
                .filter(Change::isClosing)
                .map(Change::timeMs)
                .toList();
    }
}
