package io.kestrel.client;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Position;
import java.util.Optional;

/** A reader's place in a stream. It takes only the block that follows, by ID and by running checksum. */
public final class Chain {
    private long id;
    private int checksum;
    private boolean checksumKnown;

    private Chain(long id, int checksum, boolean checksumKnown) {
        if (id < 0) {
            throw new IllegalArgumentException("a stream cannot be read after ID " + id);
        }
        this.id = id;
        this.checksum = checksum;
        this.checksumKnown = checksumKnown;
    }

    /** For a reader who has seen the stream up to here, and wants to know if its history has since changed. */
    public static Chain after(Position position) {
        return new Chain(position.id(), position.checksum(), true);
    }

    /** For a reader who knows only an ID. The checksum of what came before is taken from the first block. */
    public static Chain after(long id) {
        return new Chain(id, 0, id == 0);
    }

    public long lastId() {
        return id;
    }

    /** Empty while only the ID is known. */
    public Optional<Position> position() {
        return checksumKnown ? Optional.of(new Position(id, checksum)) : Optional.empty();
    }

    /** Moves past the block, or stays and returns why it does not follow. */
    public Optional<KestrelException> advance(String stream, Block block) {
        Position after = block.after();
        if (after.id() != id) {
            return Optional.of(new BrokenStreamException(
                    stream + " is broken: ID " + (after.id() + 1) + " arrived after ID " + id));
        }
        if (checksumKnown && after.checksum() != checksum) {
            return Optional.of(new BrokenStreamException(String.format(
                    "%s differs from what was read before: its checksum at ID %d is %08x, not %08x",
                    stream, id, after.checksum(), checksum)));
        }
        id = block.last().id();
        checksum = block.last().checksum();
        checksumKnown = true;
        return Optional.empty();
    }

    /** The same for an excerpt's range. A damaged one closes the link that brought it, so that it is asked for again. */
    public Optional<KestrelException> advance(String stream, Excerpt excerpt) {
        if (!excerpt.isIntact()) {
            throw new MalformedException(
                    "the excerpt of " + stream + " after ID " + excerpt.after().id() + " is damaged");
        }
        return advance(stream, new Block(excerpt.after(), excerpt.last(), excerpt.messages()));
    }

    /** Closes the link that brought a damaged block, so that the block is asked for again. */
    static void requireIntact(String stream, Block block) {
        if (!block.isIntact()) {
            throw new MalformedException(
                    "the block of " + stream + " after ID " + block.after().id() + " is damaged");
        }
    }
}
