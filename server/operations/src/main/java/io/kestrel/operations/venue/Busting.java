package io.kestrel.operations.venue;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.record.TradeSearch;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import java.io.IOException;
import java.time.Duration;

/** Busts a trade that the record has. It only begins the {@link Bust} and watches it, so it may die at any point. */
public final class Busting {
    /** The trade may never have happened, or be on its way to the ledgers. */
    public static final class NotPosted extends IllegalArgumentException {
        NotPosted(TradeId id) {
            super("no ledger that answers has posted a trade " + id);
        }
    }

    private Busting() {}

    /** Returns whether the trade had been busted before. A refusal is an {@link OmsClient.Refused}, and leaves nothing reserved. */
    public static boolean bust(Cluster cluster, RecordSource record, TradeId id, Duration patience) throws IOException {
        new LoggedGroups(cluster).requireThisGeneration();
        Venue venue = cluster.venue().within(patience);
        int groups = venue.groups().size();
        // Undone trades are out of order with those that a promotion has settled again. They are found only to be
        // refused.
        Trade trade = TradeSearch.find(CountedRecord.withoutUndone(record), groups, id)
                .or(() -> TradeSearch.find(record, groups, id))
                .orElseThrow(() -> new NotPosted(id));
        OmsClient buyers = venue.holderOf(trade.buyer);
        OmsClient sellers = venue.holderOf(trade.seller);
        Bust.Status before = status(buyers, id);
        if (mustBegin(id, before, cluster.config().generation())) {
            begin(buyers, Bust.of(trade, buyers.venue().group(), sellers.venue().group()));
        }
        if (!Await.until(patience, () -> isDone(buyers, id) && isDone(sellers, id))) {
            throw new KestrelException(
                    "the bust has begun, but a group has yet to do its part. It ends by itself once kestrel status is clear; "
                            + "send it again to see how");
        }
        return before.stage() == Bust.Stage.DONE;
    }

    /** A bust that a restore has kept must not be refused, since the transfers that the refusal advises would pay twice. */
    static boolean mustBegin(TradeId id, Bust.Status status, long generation) {
        if (status.hasBegun()) {
            return false;
        }
        if (id.generation() != generation) {
            throw new OmsClient.Refused(Bust.fromBeforeARestore(id));
        }
        return true;
    }

    private static void begin(OmsClient buyers, Bust bust) {
        try {
            buyers.change(new OmsChange.BustTrade(bust));
        } catch (OmsClient.Refused e) {
            // Another operator may have begun it meanwhile.
            if (!status(buyers, bust.id()).hasBegun()) {
                throw e;
            }
        }
    }

    private static boolean isDone(OmsClient group, TradeId id) {
        Bust.Status status = status(group, id);
        if (!status.hasBegun()) {
            throw new OmsClient.Refused(status.text());
        }
        return status.stage() == Bust.Stage.DONE;
    }

    private static Bust.Status status(OmsClient group, TradeId id) {
        return group.query(new OmsCall.GetBust(id), OmsReply.BustStatus.class).status();
    }
}
