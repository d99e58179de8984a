package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import java.util.List;
import java.util.Optional;

/**
 * What an operator may change in an order-management group, sent inside {@link OmsCall.Admin}. Each is idempotent, and
 * is applied wholly or not at all. Changes that name accounts go to the group that holds them, and changes of
 * {@link Settings} to the first group. The others go to every group.
 */
public sealed interface OmsChange {
    /** The most items in the list of one change. */
    int MAX_ITEMS = 10_000;

    /** Why a change fails that would undo a later one. */
    String OVERTAKEN = "the same setting has been changed since this was sent; send it again if it is still wanted";

    /**
     * Deposits and withdrawals, applied in order under one idempotency key of 1 to 128 characters. Sending a key again
     * gives the first reply, a refusal too, or an error if the movements differ. Once that reply has had to make room,
     * the key is refused. With several order-management groups it must be sent with {@code OmsClient.transfer}.
     *
     * @param key best a {@link DatedKey}, since a plain one can be mistaken for one of many millions of old ones
     * @param issuedMs the key's time for the fourth rules and earlier. Later ones ignore it
     */
    @Tag(1)
    record Transfer(
            String key, List<Movement> movements, @Since(2) long issuedMs) implements OmsChange {
        /** In the cause of a refusal for want of room, after which the transfer can be sent under a new key. */
        public static final String OVERLOADED = "the venue is overloaded";

        /** In the cause of the only refusals that leave its key free, so that it may yet be paid. */
        public static final String SEND_AGAIN = "send the same transfer";

        public Transfer(String key, List<Movement> movements) {
            this(key, movements, DatedKey.timeMs(key));
        }
    }

    /** A deposit if the amount is positive, a withdrawal if it is negative. */
    record Movement(int account, int asset, long amount) {}

    /**
     * The most of each asset that deposits into this group, less withdrawals from it, may come to. The caps of all
     * groups must add up to {@link Long#MAX_VALUE} at most. It is zero until set.
     */
    @Tag(2)
    record SetSupplyCap(long cap) implements OmsChange {}

    /**
     * An instrument's lot, and its tick times its lot, must be whole numbers of its assets' units. One that is listed
     * already must be given exactly as it was.
     */
    @Tag(3)
    record ListInstruments(List<Instrument> instruments) implements OmsChange {}

    /** No account may be added to two groups. */
    @Tag(4)
    record AddAccounts(AccountRange accounts) implements OmsChange {}

    /**
     * Instrument 0 is the venue. The group admits requests by the new state at once, and asks matching for it.
     *
     * @param admissionFirst a restriction does not go to matching until {@link OmsCall.RestrictBooks}
     * @param finishesAlone and if that does not come in good time, the group goes on without it
     */
    @Tag(5)
    record SetTrading(
            int instrument,
            TradingState state,
            @Since(5) boolean admissionFirst,
            @Since(6) boolean finishesAlone) implements OmsChange {
        public SetTrading(int instrument, TradingState state, boolean admissionFirst) {
            this(instrument, state, admissionFirst, false);
        }

        public SetTrading(int instrument, TradingState state) {
            this(instrument, state, false);
        }
    }

    /** A stopped account's orders and withdrawals are refused; it can still cancel. Its orders may be cancelled too. */
    @Tag(6)
    record StopAccount(int account, boolean stopped, boolean cancelOrders) implements OmsChange {}

    /** Zero is no limit. Account 0 sets the limits of the accounts that have none of their own. */
    @Tag(7)
    record SetLimits(int account, int ordersPerSecond, int openOrders) implements OmsChange {}

    /**
     * Fixes a table's capacity, at the expense of the tables that are not fixed. Zero rows make it follow the memory again.
     *
     * @param ignoreMemory allows more rows than would fit if each took the most that it can
     */
    @Tag(40)
    record SetCapacity(Capacity table, long rows, boolean ignoreMemory) implements OmsChange {}

    /** Revokes one key for good. A session that logged in with it ends. */
    @Tag(8)
    record Revoke(Identity key) implements OmsChange {}

    /** Applies this version of the rules to everything later in the log. The version never falls. */
    @Tag(9)
    record SetRules(int version) implements OmsChange {}

    /**
     * Names an asset, once. One that a listing has used keeps the unit that it took then.
     *
     * @param revalue lets it take the unit of a retired listing instead, which changes what every balance is worth
     */
    @Tag(10)
    record AddAsset(Asset asset, boolean revalue) implements OmsChange {}

    /**
     * Gives a group assets and instruments exactly as the first group has them. Groups that each worked out the units
     * for themselves could differ, if they heard of listings in different orders.
     *
     * @param restrictions the states of those that are not open. Each holds until matching has told the group a state
     */
    @Tag(11)
    record CopyListings(
            List<Asset> assets,
            List<Change.Listed> listings,
            @Since(6) List<Restriction> restrictions) implements OmsChange {
        public CopyListings(List<Asset> assets, List<Change.Listed> listings) {
            this(assets, listings, List.of());
        }
    }

    record Restriction(int instrument, TradingState state) {}

    /** Ends the group's alarms, unless more results have contradicted its orders than the operator saw. */
    @Tag(12)
    record ClearAlarm(long strayResults) implements OmsChange {}

    /**
     * Sets the fees of the orders that are admitted from now on. Every group of the cluster must have started the fifth rules.
     *
     * @param account 0 for all that have no rates of their own
     * @param rates one pair, or none for an account that is to pay the default again
     */
    @Tag(140)
    record SetFees(int account, List<FeeRates> rates) implements OmsChange, SinceRules5 {}

    /** A setting of one listed instrument. The first group decides it: see {@link Settings}. */
    sealed interface OfMarket extends OmsChange, SinceRules5 {
        int instrument();

        default boolean holdsIn(OmsReply.Listing listing) {
            return holdsIn(listing.rules());
        }

        /** Whether an instrument's rules show this change, as far as they can. */
        default boolean holdsIn(MarketRules rules) {
            return !(this instanceof SetSizes sizes && !sizes.sizes().equals(rules.sizes()))
                    && !(this instanceof SetBand band && band.bps() != rules.bandBps())
                    && !(this instanceof SetPhase phase && phase.phase() != rules.phase())
                    && !(this instanceof Delist && !rules.delisted());
        }
    }

    /** For orders and amends that are admitted from now on. */
    @Tag(141)
    record SetSizes(int instrument, Sizes sizes) implements OfMarket {}

    /** See {@link io.kestrel.protocol.machine.Directive.SetBand}. The reference counts ticks. */
    @Tag(142)
    record SetBand(int instrument, int bps, long reference) implements OfMarket {}

    @Tag(143)
    record SetPhase(int instrument, Phase phase) implements OfMarket {}

    /** Cancels the orders of every group's accounts. */
    @Tag(144)
    record ClearBook(int instrument) implements OfMarket {}

    /** Retires an instrument for good and cancels its orders. Another listing may then take its symbol. */
    @Tag(145)
    record Delist(int instrument) implements OfMarket {}

    /** Whether traders get a {@link Report.Kind#TRANSFERRED} for each movement. It is off at first, since clients of 0.4.0 cannot read one. */
    @Tag(146)
    record ReportTransfers(boolean on) implements OmsChange, SinceRules5 {}

    /** Lists an instrument with its settings and halts it, in one step. It leaves one that is listed already as it is. */
    @Tag(147)
    record ListClosed(Instrument instrument, Sizes sizes, int bandBps, long reference, Phase phase)
            implements OmsChange, SinceRules5 {
        public ListClosed(Instrument instrument) {
            this(instrument, Sizes.ANY, 0, 0, Phase.CONTINUOUS);
        }

        /** Those that a new instrument does not have anyway. */
        public List<OfMarket> settings() {
            List<OfMarket> plain = new ListClosed(instrument).allSettings();
            return allSettings().stream().filter(one -> !plain.contains(one)).toList();
        }

        private List<OfMarket> allSettings() {
            int id = instrument.id();
            return List.of(new SetSizes(id, sizes), new SetBand(id, bandBps, reference), new SetPhase(id, phase));
        }
    }

    /** Begins a bust, in the buyer's group. {@link OmsCall.GetBust} tells how it ends. Every group must have started the fifth rules. */
    @Tag(148)
    record BustTrade(Bust bust) implements OmsChange, SinceRules5 {}

    /** Gives a group the first group's settings sooner than matching does. It keeps any of its own that are newer. */
    @Tag(160)
    record CopySettings(List<Settings> settings) implements OmsChange, SinceRules6 {}

    /** Gives an instrument a phase and opens it, in one step. Only for the first group. */
    @Tag(161)
    record Open(int instrument, Phase phase) implements OmsChange, SinceRules6 {}

    /**
     * Delists an instrument and lists its symbol under the next unused number, with its settings, in one step. The successor is open if
     * the instrument was, and otherwise halted. Only for the first group.
     */
    @Tag(162)
    record Relist(int instrument, String tick, String lot) implements OmsChange, SinceRules6 {}

    /**
     * Gives books their last prices from the record, since rules before the fifth kept none. A book that has one keeps it. Only for the
     * first group.
     *
     * @param more whether another such change is to follow
     */
    @Tag(163)
    record SeedLastPrices(List<LastPrice> prices, boolean more) implements OmsChange, SinceRules6 {}

    /**
     * A shared account trades by {@link OmsCall.SubmitShared}, and takes no login. Either way, whoever traded the other way is shut out.
     *
     * @param forgetsFuture lets it trade again after the date has been set back, although IDs from before that could be used twice
     */
    @Tag(240)
    record SetShared(int account, boolean shared, boolean forgetsFuture) implements OmsChange {}

    /** In ticks. */
    record LastPrice(int instrument, long price) {}

    /** The same for changes that overwrite each other, and empty for one that only adds. Machines store its fingerprint. */
    default Optional<String> setting() {
        if (this instanceof SetTrading trading) {
            return Optional.of("trading " + trading.instrument());
        } else if (this instanceof Open open) {
            return Optional.of("trading " + open.instrument());
        } else if (this instanceof Relist relist) {
            return Optional.of("delist " + relist.instrument());
        } else if (this instanceof StopAccount stop) {
            return Optional.of("stop " + stop.account());
        } else if (this instanceof SetShared mode) {
            return Optional.of("mode " + mode.account());
        } else if (this instanceof SetLimits limits) {
            return Optional.of("limits " + limits.account());
        } else if (this instanceof SetCapacity capacity) {
            return Optional.of("capacity " + capacity.table().label());
        } else if (this instanceof SetFees fees) {
            return Optional.of("fees " + fees.account());
        } else if (this instanceof SetSizes sizes) {
            return Optional.of("sizes " + sizes.instrument());
        } else if (this instanceof SetBand band) {
            return Optional.of("band " + band.instrument());
        } else if (this instanceof SetPhase phase) {
            return Optional.of("phase " + phase.instrument());
        } else if (this instanceof ClearBook clear) {
            return Optional.of("clear " + clear.instrument());
        } else if (this instanceof Delist delist) {
            return Optional.of("delist " + delist.instrument());
        } else if (this instanceof BustTrade trade) {
            return Optional.of("bust " + trade.bust().id());
        } else if (this instanceof ReportTransfers) {
            return Optional.of("transfer reports");
        } else if (this instanceof SetSupplyCap) {
            return Optional.of("supply cap");
        } else if (this instanceof ClearAlarm) {
            return Optional.of("alarms");
        } else if (this instanceof Transfer
                || this instanceof ListClosed
                || this instanceof ListInstruments
                || this instanceof CopyListings
                || this instanceof CopySettings
                || this instanceof SeedLastPrices
                || this instanceof AddAsset
                || this instanceof AddAccounts
                || this instanceof Revoke
                || this instanceof SetRules) {
            return Optional.empty();
        }
        throw new NoOtherCase(this);
    }
}
