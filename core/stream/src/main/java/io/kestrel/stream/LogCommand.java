package io.kestrel.stream;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import io.kestrel.protocol.machine.LostExchange;
import java.util.List;
import org.agrona.DirectBuffer;

/** The commands in a group's log. */
public sealed interface LogCommand {
    Codec<LogCommand> CODEC = Codec.of(LogCommand.class);

    /** {@code guest} is the subject of a publish key, or empty for a node. */
    @Tag(1)
    record Fence(
            String stream,
            Epoch epoch,
            @Since(2) String guest,
            @Since(5) Lineage lineage) implements LogCommand {
        public Fence(String stream, Epoch epoch, String guest) {
            this(stream, epoch, guest, Lineage.NONE);
        }
    }

    /**
     * A publisher's block. It counts only if its epoch is the fence's and it starts at the tail.
     *
     * @param sendersTimeMs see {@link Machine#beforeBlock}
     * @param isTick likewise
     */
    @Tag(2)
    record Append(
            String stream,
            Epoch epoch,
            Block block,
            @Since(6) long sendersTimeMs,
            @Since(7) boolean isTick,
            @Since(7) long latestDateMs)
            implements LogCommand {
        public Append(String stream, Epoch epoch, Block block) {
            this(stream, epoch, block, 0, false, 0);
        }
    }

    /** What this group's own leader read from the bus. It counts only if it starts at the tail. */
    @Tag(3)
    record Intake(String stream, Excerpt excerpt) implements LogCommand {}

    /** Moves the tail forward, if the machine has no need of what lies between. */
    @Tag(20)
    record StartReading(String stream, Position after) implements LogCommand {}

    @Tag(4)
    record Trim(String stream, Position through) implements LogCommand {}

    @Tag(5)
    record Call(DirectBuffer body) implements LogCommand {}

    @Tag(7)
    record Revoke(Identity by, Identity key) implements LogCommand {}

    /** Records an operator's action, and changes nothing. */
    @Tag(8)
    record Note(Identity by, String action) implements LogCommand {}

    /** Moves an inlet and the buffer of the same name forward, over messages that will never come. */
    @Tag(16)
    record Skip(Identity by, String stream, Position to) implements LogCommand {}

    /**
     * The first command after a restore or a forced admission. It is one entry, so no change of leader can come between its steps, and
     * nothing is written to one stream while another is still in the old life. Nodes of 0.7.0 cannot apply it.
     *
     * @param steps encoded commands, which are applied in order
     */
    @Tag(50)
    record StartLife(List<DirectBuffer> steps) implements LogCommand {
        public static StartLife of(List<LogCommand> steps) {
            return new StartLife(steps.stream().map(CODEC::encode).toList());
        }
    }

    /** A step of {@link StartLife}. Receivers hold these tails, which lost entries had written. Output that is behind goes on from them. */
    @Tag(51)
    record GoOnFrom(List<NodeStatus.Input> published) implements LogCommand {}

    /** A step of {@link StartLife}. See {@link Machine#markDateGuessed}. */
    @Tag(52)
    record MarkDateGuessed() implements LogCommand {}

    /** A step of {@link StartLife}. See {@link Machine#doubtAllReports}. */
    @Tag(53)
    record DoubtAllReports() implements LogCommand {}

    /**
     * Every leader says which era it is in. A forced admission starts a new one.
     *
     * @param published as in {@link GoOnFrom}, in the logs of 0.7.0 and earlier
     * @param claims see {@link Machine#keepClaims}
     */
    @Tag(29)
    record StartEra(
            long era,
            @Since(2) List<NodeStatus.Input> published,
            @Since(6) List<Identity> claims) implements LogCommand {
        public StartEra(long era) {
            this(era, List.of(), List.of());
        }
    }

    /** After a forced admission: takes an orders stream and its receipts beyond what lost entries had. A repeat changes nothing. */
    @Tag(45)
    record GoOnAfter(LostExchange lost) implements LogCommand {}

    /** Starts a version of the machine's rules, unless it or a later one is in force. */
    @Tag(30)
    record StartRules(int version) implements LogCommand {}

    /**
     * The first command of a group that is founded after a restore. An earlier generation may have had a group of its
     * name, so its sequences, its report numbers and these streams start in this generation's range.
     */
    @Tag(31)
    record StartGeneration(long generation, List<String> streams) implements LogCommand {}

    /** See {@link Bookmarks#place}, whose result is the reply, as a varint. */
    @Tag(32)
    record Bookmark(Bookmarks.Mark mark, boolean afterGap) implements LogCommand {}

    /** Rules 4: replaces the stream's registry, unless its version is 0. The reply is this command with the one that is kept. */
    @Tag(33)
    record KeepRegistry(Registry registry) implements LogCommand {}

    /** Replaces the stream's registry with a later one, if it still has that version. The reply is the {@link Registry} that is kept. */
    @Tag(40)
    record ReplaceRegistry(long seenVersion, Registry next) implements LogCommand {}

    /** See {@link Bookmarks#reserve}. */
    @Tag(41)
    record ReserveOffsets(String stream, long offsets) implements LogCommand {}

    /** Rules 6: see {@link Senders#learn}. */
    @Tag(42)
    record KeepRoll(String group, long generation, Lineage lineage) implements LogCommand {}

    /**
     * Gateways' batches.
     *
     * @param tickMs the leader's tick, by which their deadlines are judged; or zero, and then the entry's date judges them
     * @param term with a tick, that leader's
     */
    @Tag(6)
    record Submit(
            DirectBuffer batch,
            @Since(7) long tickMs,
            @Since(7) long term) implements LogCommand {
        public Submit(DirectBuffer batch) {
            this(batch, 0, 0);
        }
    }
}
