package io.kestrel.ledger.record;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.util.Locale;

/** IDs of a stream that a ledger cannot supply: those after {@code from}, through {@code to}. */
public record Gap(Position from, Position to, Cause cause) {
    /** Why they are missing. */
    public enum Cause {
        /** A restore passed over them, with the operator's consent. If that is stored, it stands in for a cutoff, and no backup fills it. */
        RESTORE,
        /** The bus had trimmed them, and no ledger had them. */
        LOST,
        /** Their rows do not give the stream's checksum. This is found by reading, and never stored. */
        DAMAGED,
        /** As {@link #RESTORE}, but a lost ledger may have had them, and given a statement with them. */
        UNPROVED,
        /** They lead to a new generation's IDs. Only that generation's cutoff can say whether any of them count. */
        JUMP;

        public boolean isRestore() {
            return this == RESTORE || this == UNPROVED;
        }
    }

    /** Whether it leads to a new generation's IDs. Nobody knows how many of those before were ever used. */
    public boolean isJump() {
        return Generations.isStart(to.id());
    }

    /** Whether it is the jump of a restore that wrote no cutoff, and stands in for one. */
    public boolean isOldJump() {
        return cause.isRestore() && isJump();
    }

    /** See {@link ExcusedHoles}. */
    public boolean isExcusedHole() {
        return cause.isRestore() && !isJump();
    }

    /** The same IDs, of which nothing else is known. */
    public Gap withoutCause() {
        return new Gap(from, to, isJump() ? Cause.JUMP : Cause.LOST);
    }

    /** Such as {@code IDs 1 to 371}. */
    public String range() {
        return String.format(Locale.ROOT, "IDs %,d to %,d", from.id() + 1, to.id());
    }
}
