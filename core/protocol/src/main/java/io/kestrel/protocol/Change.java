package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import java.util.List;

/**
 * One message of a changes stream: whatever, apart from a trade, changes a balance or a right in an order-management
 * group. Refused changes are left out.
 *
 * <p>The stream starts with an opening, which states all that the group holds, and has another after each restore or
 * forced admission. An account's balance is its last opening balance, plus the later transfers, plus its side of the
 * trades beyond that opening's {@link SettledThrough}.
 *
 * @param timeMs the Unix time of the group's log entry
 * @param afterTradeId the last ID of the same group's trades stream at that moment
 * @param number the change's entry in the audit trail, shared by all its messages; zero in an opening or a mark
 * @param marks at most one. Readers that only add up balances need none, so they come with an event that moves nothing
 * @param guessed whether its time rests on a date that no operator has confirmed, so that it proves no day over
 */
public record Change(
        long timeMs,
        long afterTradeId,
        long number,
        Event event,
        @Since(3) List<Mark> marks,
        @Since(7) boolean guessed) {
    public static final Codec<Change> CODEC = Codec.of(Change.class);

    /** The most UTF-8 bytes of a transfer's key or a key's subject, so that every message fits in 255. */
    public static final int MAX_NAME_BYTES = 192;

    public Change(long timeMs, long afterTradeId, long number, Event event) {
        this(timeMs, afterTradeId, number, event, List.of());
    }

    public Change(long timeMs, long afterTradeId, long number, Event event, List<Mark> marks) {
        this(timeMs, afterTradeId, number, event, marks, false);
    }

    public boolean isClosing() {
        return !marks.isEmpty() && marks.get(0) instanceof Closed;
    }

    /** What a statement needs to order a group's entries and to end its days. */
    public sealed interface Mark {}

    /**
     * From here to the next opening, the group marks the fills of which it holds only the maker, and which are therefore
     * in another group's trades. A {@link Settled} follows them before any change or other matching group's fill does.
     */
    @Tag(1)
    public record MarksBegin() implements Mark {}

    /** The group has applied this matching group's results through this one. */
    @Tag(2)
    public record Settled(int matchingGroup, long resultId) implements Mark {}

    /** Dates well beyond this change's time are false. It follows a {@link Settled} for each matching group. */
    @Tag(3)
    public record Closed(@Since(6) Basis basis) implements Mark {
        public Closed() {
            this(Basis.READER);
        }
    }

    /** Why a closing's time is believed. */
    public enum Basis {
        /** A reader's clock agreed with it, so the days before it are over. */
        READER,
        /** The clocks jumped ahead and came back. They may instead have been slow before and after, so the next reader's closing decides. */
        RETURN,
        /** As {@link #READER}, on the setting that the clocks came back from. So the returns since the last reader's closing are void. */
        READER_AGAINST_RETURNS
    }

    /** What happened. */
    public sealed interface Event {}

    /** The first message of every operator's change. Both texts are for people, and may be cut short. */
    @Tag(1)
    public record Operated(String by, String action) implements Event {}

    /** Movement {@code index}, from 0, of a transfer's {@code count}. A withdrawal's units are negative. A bust is a transfer too, under the key
     * {@code bust TRADE_ID}, so that every reader which adds up balances counts it. Only its movements have a reversal. */
    @Tag(2)
    public record Transferred(
            String key,
            int index,
            int count,
            int account,
            int asset,
            long units,
            @Since(5) List<Reversal> reversal) implements Event {
        public Transferred(String key, int index, int count, int account, int asset, long units) {
            this(key, index, count, account, asset, units, List.of());
        }
    }

    /** Which movement of which side of a trade is undone. */
    public record Reversal(Bust bust, boolean buy, Part part) {}

    /** A fee may be a rebate, or what the house has kept. */
    public enum Part {
        PAYMENT,
        PROCEEDS,
        FEE
    }

    @Tag(3)
    public record Revoked(Identity key) implements Event {}

    /** Replaces what was known of the asset. It precedes the listings that use it. */
    @Tag(4)
    public record AssetDefined(Asset asset) implements Event {}

    /** Replaces what was known of the instrument. It precedes the instrument's trades. */
    @Tag(5)
    public record Listed(Instrument instrument, Terms terms) implements Event {}

    /**
     * Starts an opening, which replaces all that was known of the group. Up to {@link OpeningEnded} come only the lines
     * of a {@link Cutoff}, {@link SettledThrough}, {@link AssetDefined}, {@link Listed}, {@link Revoked} and {@link
     * OpeningBalance}, in that order.
     *
     * @param cutoffLines zero if the opening has no cutoff
     */
    @Tag(6)
    public record OpeningStarted(Cause cause, @Since(7) int cutoffLines) implements Event {
        public OpeningStarted(Cause cause) {
            this(cause, 0);
        }
    }

    /**
     * The opening balances include this matching group's fills up to this result, whichever group's trades stream has
     * them. Of a matching group that is not named they include none.
     */
    @Tag(7)
    public record SettledThrough(int matchingGroup, long resultId) implements Event {}

    /**
     * Available and frozen units together. A holding above 2^63 - 1 has several of these, which add up. Before the fifth rules it had
     * one, whose units are unsigned.
     */
    @Tag(8)
    public record OpeningBalance(int account, int asset, long units) implements Event {}

    /** {@code balances} counts the opening's {@link OpeningBalance}s. */
    @Tag(9)
    public record OpeningEnded(long balances) implements Event {}

    /** Why there is an opening. */
    public enum Cause {
        /** The group is new, or its data or backup came from 0.1.0. */
        START,
        RESTORE,
        FORCED_ADMISSION
    }
}
