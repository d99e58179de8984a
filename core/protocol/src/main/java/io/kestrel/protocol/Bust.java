package io.kestrel.protocol;

import java.util.Optional;

/**
 * A trade that is to be undone, as the record has it, with the order-management groups that hold its two sides.
 *
 * <p>The buyer's group reserves what its side must give back, and then the seller's does. The trade's matching group carries the word
 * between them, and tells both the outcome. Every step is a message of a stream, so a bust that has begun ends by itself.
 */
public record Bust(
        TradeId id,
        long timeMs,
        int instrument,
        long price,
        long quantity,
        boolean takerBuys,
        Side buyer,
        Side seller,
        @Since(6) boolean auction) {
    /** {@code order} is the request that entered it. The fee is as in a {@link Trade}. */
    public record Side(int omsGroup, int account, long order, long fee) {}

    /** How far a bust has come in one group. All after {@link #DONE} are refusals, which leave nothing reserved. */
    public enum Stage {
        UNASKED,
        RESERVED,
        DONE,
        SHORT,
        NOT_SETTLED,
        NOT_HELD,
        NO_ROOM
    }

    /** A refusal names an account. If that is {@link Stage#SHORT}, it lacks so many units of the asset. */
    public record Status(Stage stage, int account, int asset, long units) {
        public static final Status RESERVED = new Status(Stage.RESERVED, 0);
        public static final Status DONE = new Status(Stage.DONE, 0);

        public Status(Stage stage, int account) {
            this(stage, account, 0, 0);
        }

        public boolean hasBegun() {
            return stage == Stage.RESERVED || stage == Stage.DONE;
        }

        /** It goes into the audit trail, and so is replicated state. */
        public String text() {
            return switch (stage) {
                case UNASKED -> "the trade has not been busted";
                case RESERVED -> "the trade is being busted";
                case DONE -> "the trade has been busted already";
                case SHORT ->
                    "account " + account + " is short of " + units + " units of asset " + asset
                            + "; cancel its orders or deposit that much, and bust the trade again";
                case NOT_SETTLED -> "the group of account " + account + " has yet to settle the trade; try again";
                case NOT_HELD -> "the group that was named for account " + account + " holds no such side of a trade";
                case NO_ROOM ->
                    "the group of account " + account + " has no room to remember another bust; raise its capacity "
                            + Capacity.RECORD_BYTES.label();
            };
        }
    }

    @EveryField(
            of = Trade.class,
            except = {"generation", "matchingGroup", "resultId"})
    public static Bust of(Trade trade, int buyersGroup, int sellersGroup) {
        return new Bust(
                trade.id(),
                trade.timeMs,
                trade.instrument,
                trade.price,
                trade.quantity,
                trade.takerBuys,
                new Side(
                        buyersGroup,
                        trade.buyer,
                        trade.buyerRequest,
                        trade.takerBuys ? trade.takerFee : trade.makerFee),
                new Side(
                        sellersGroup,
                        trade.seller,
                        trade.sellerRequest,
                        trade.takerBuys ? trade.makerFee : trade.takerFee),
                trade.auction);
    }

    @EveryField(of = Trade.class)
    public Trade trade() {
        Trade trade = new Trade();
        trade.generation = id.generation();
        trade.matchingGroup = id.matchingGroup();
        trade.resultId = id.resultId();
        trade.timeMs = timeMs;
        trade.instrument = instrument;
        trade.price = price;
        trade.quantity = quantity;
        trade.takerBuys = takerBuys;
        trade.buyer = buyer.account;
        trade.buyerRequest = buyer.order;
        trade.seller = seller.account;
        trade.sellerRequest = seller.order;
        trade.takerFee = side(takerBuys).fee;
        trade.makerFee = side(!takerBuys).fee;
        trade.auction = auction;
        return trade;
    }

    /** Why such a trade is not busted. It goes into the audit trail, and so is replicated state. */
    public static String fromBeforeARestore(TradeId id) {
        return "trade " + id + " is from before a restore, which may have undone it; correct it with transfers";
    }

    public Side side(boolean buys) {
        return buys ? buyer : seller;
    }

    /** What the trade did to one side. Empty if no fill could have these amounts. */
    public Optional<Postings> postings(Pricing pricing, boolean buys) {
        Postings postings = new Postings();
        long takerFee = side(takerBuys).fee;
        long makerFee = side(!takerBuys).fee;
        if (price < 1
                || quantity < 1
                || takerFee < 0
                || makerFee < -takerFee
                || !postings.setToFill(pricing, instrument, buys, price, quantity)
                || side(buys).fee > pricing.amountPaid(instrument, !buys, price, quantity)) {
            return Optional.empty();
        }
        postings.charge(buys != takerBuys, makerFee, takerFee);
        return Optional.of(postings);
    }
}
