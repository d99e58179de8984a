package io.kestrel.protocol.machine;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.util.List;

/**
 * Directives and receipts that a survivor of order management lacks, and that their matching group has found to concern no order and no
 * funds. The survivor goes on after them.
 *
 * <p>A survivor of matching can likewise lack questions and their receipts. Its span then leads from its own ends of the two streams to
 * the last question that was acknowledged, and to the last receipt that order management has.
 *
 * @param answeredId how far the lost receipts had acknowledged the orders stream, or zero if none is lost
 * @param sequence the last that those receipts named
 */
public record LostExchange(Span span, long answeredId, long sequence) {
    /** How many messages matching remembers, for each group and direction. */
    public static final int MOST_MESSAGES = 1 << 16;

    /**
     * Where a survivor and a matching group stand in the two streams between them.
     *
     * @param ordersHeld the end of the survivor's orders stream
     * @param ordersTaken how much of that stream matching has
     * @param receiptsHeldId the survivor's last receipt
     * @param receiptsTrimmed matching can send only the receipts after this
     */
    public record Span(
            int omsGroup,
            int matchingGroup,
            Position ordersHeld,
            Position ordersTaken,
            long receiptsHeldId,
            Position receiptsTrimmed) {
        public String orders() {
            return Streams.orders(omsGroup, matchingGroup);
        }

        public String receipts() {
            return Streams.receipts(matchingGroup, omsGroup);
        }

        public Span holding(Position orders) {
            return new Span(omsGroup, matchingGroup, orders, ordersTaken, receiptsHeldId, receiptsTrimmed);
        }

        public boolean isPossibleFor(int survivorsGroup, int matchingGroups) {
            return omsGroup == survivorsGroup
                    && matchingGroup >= 1
                    && matchingGroup <= matchingGroups
                    && ordersTaken.id() - ordersHeld.id() <= MOST_MESSAGES;
        }

        public boolean isEmpty() {
            return ordersHeld.id() >= ordersTaken.id() && receiptsHeldId >= receiptsTrimmed.id();
        }
    }

    /** The answer to a {@link MatchingCall.CanDoWithout}. It is empty if the survivor cannot. */
    public record Verdict(List<LostExchange> dispensable) {
        public static final Codec<Verdict> CODEC = Codec.of(Verdict.class);
    }
}
