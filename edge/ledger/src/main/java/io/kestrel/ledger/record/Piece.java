package io.kestrel.ledger.record;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import java.util.List;

/** What a copy of the record has right after some ID of a stream. */
public sealed interface Piece {
    Codec<Piece> CODEC = Codec.of(Piece.class);

    /** Why some ledgers, or their old files, could not be asked for what this lacks, or empty. */
    default String unanswered() {
        return "";
    }

    /** The next messages, checked against the stream's checksum. */
    @Tag(1)
    record Held(Block block) implements Piece {
        /** Without the messages beyond an ID. */
        public Held through(long lastId) {
            return new Held(Blocks.slice(block, block.after().id(), lastId));
        }
    }

    /**
     * The next message is somewhere in this gap.
     *
     * @param unanswered why some ledgers, which may have it, could not be asked; empty if all were
     * @param holes the {@link ExcusedHoles} before a jump
     */
    @Tag(2)
    record Missing(
            Gap gap, @Since(4) String unanswered, @Since(7) List<Gap> holes) implements Piece {
        public Missing(Gap gap, String unanswered) {
            this(gap, unanswered, List.of());
        }

        public Missing(Gap gap) {
            this(gap, "");
        }
    }

    /**
     * Nothing has been posted beyond {@code lastId}.
     *
     * @param unanswered why some ledgers, which may have more, could not be asked; empty if all were
     */
    @Tag(3)
    record End(long lastId, String unanswered) implements Piece {}
}
