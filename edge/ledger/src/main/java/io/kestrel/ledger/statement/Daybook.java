package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * One ledger's {@link Replay} of each group, kept in volumes with an index by account, and with the balances between them. It
 * only saves a reader time: whatever it lacks, or cannot vouch for, is replayed from the record.
 */
@FunctionalInterface
public interface Daybook {
    /** A daybook of another revision is not read, and its ledger writes it again. Those of 0.5.0, which have 0, may repeat fills, and those of 0.6.0 may lack some. */
    int REVISION = 2;

    /** Throws a {@link KestrelException} if it cannot answer. The call blocks. */
    DirectBuffer ask(int omsGroup, Question question);

    /** An edition ends when a volume is taken back, and questions about it then fail. */
    sealed interface Question {}

    /** Answered with a {@link Catalogue} that goes no further than this trade. */
    @Tag(1)
    record GetCatalogue(long lastTradeId) implements Question {}

    /**
     * Answered with a {@link Start}: the last volume, up to this one, from whose end a replay can go on, with no entry that
     * counts as dated from this time, and with no more periods than these.
     */
    @Tag(2)
    record FindStart(long edition, int lastVolume, long beforeMs, int periods) implements Question {}

    /** Answered with some rows of {@link Balances} at a volume's end, from one holding and before another, or none. */
    @Tag(3)
    record GetBalances(long edition, int volume, long fromHolding, long beforeHolding) implements Question {}

    /** Answered with {@link Stretches} from one place towards another, or none if that volume cannot be played. */
    @Tag(4)
    record GetEvents(long edition, int account, int volume, int offset, int lastVolume, int lastOffset)
            implements Question {}

    /**
     * What a reader must know to check it.
     *
     * @param lag by how many IDs it is behind its ledger's rows
     * @param last where it ends, perhaps in a volume that is still being written
     * @param change the position there of the changes stream, and {@code trade} that of the trades
     * @param entrances each period's first volume from whose end a replay can go on
     * @param hidden the ranges that it leaves out, by the cutoffs that its ledger has
     */
    record Catalogue(
            long edition,
            int omsGroups,
            long lag,
            int lastSealed,
            Volume.Summary last,
            Position change,
            Position trade,
            List<Volume.Summary> entrances,
            List<Absence> absences,
            DirectBuffer outline,
            @Since(6) int revision,
            @Since(7) List<Cutoff.Range> hidden) {
        static final Codec<Catalogue> CODEC = Codec.of(Catalogue.class);
    }

    /** At most one volume, and the names at its end. */
    record Start(List<Volume.Summary> volume, PeriodAccounts.Names names) {
        static final Codec<Start> CODEC = Codec.of(Start.class);
    }

    record Stretches(List<Stretch> all) {
        static final Codec<Stretches> CODEC = Codec.of(Stretches.class);
    }

    /** Some of a volume's {@link Events}, each behind its offset. The next would be at {@code endOffset} or later. */
    record Stretch(Volume.Summary volume, DirectBuffer events, int endOffset) {}
}
