package io.kestrel.stream.apply;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.replication.Image;
import io.kestrel.replication.folder.Mirror;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;

/**
 * A group's state at a standby site. It takes no message that its sender's understudy has yet to write, so together they are always
 * at a moment that the cluster could have been at. See testing/models/standby.pml. For one thread.
 */
public final class Understudy implements Mirror.State {
    private final Interpreter state;
    private final ToLongFunction<String> sentIds;

    /** {@code sentIds} gives the last ID that another group has written to a stream. */
    public Understudy(Function<Outboxes, Machine> factory, ToLongFunction<String> sentIds) {
        this.state = new Interpreter(factory);
        this.sentIds = sentIds;
    }

    @Override
    public boolean apply(long index, long timeMs, DirectBuffer bytes) {
        LogCommand command = LogCommand.CODEC.decode(bytes);
        if (isEarly(command)) {
            return false;
        }
        state.apply(index, timeMs, command, applied -> {});
        finish();
        return true;
    }

    @Override
    public long digest() {
        return state.digest();
    }

    @Override
    public Image image() {
        return state.image();
    }

    @Override
    public void restore(InputStream image) throws IOException {
        Positions head = Positions.ENVELOPE.read(image);
        state.restore(head, image);
        state.outputs.restore(head);
    }

    public Machine machine() {
        return state.machine;
    }

    public Positions positions() {
        return state.positions();
    }

    public Outbox output(String stream) {
        return state.outputs.named(stream);
    }

    /** Hands over what has been written since the last call. After a jump, a stream's block may be empty. */
    public void takeOutput(BiConsumer<String, Block> taker) {
        state.outputs.handOver(taker);
    }

    /** Has an output go on after a position. */
    public void jump(String stream, Position to) {
        state.outputs.named(stream).skipTo(to);
    }

    /** Does the rest of an input that has paused. */
    public void finish() {
        while (state.machine.isPaused()) {
            state.resume(applied -> {});
        }
    }

    private boolean isEarly(LogCommand command) {
        if (command instanceof LogCommand.Append append) {
            // A stale leader's block may be of a history that its group has given up.
            return append.block().last().id() > sentIds.applyAsLong(append.stream())
                    && state.inlet(append.stream()).check(append.epoch()) == null;
        } else if (command instanceof LogCommand.Intake intake) {
            return intake.excerpt().last().id() > sentIds.applyAsLong(intake.stream());
        }
        return command instanceof LogCommand.StartReading start
                && start.after().id() > sentIds.applyAsLong(start.stream());
    }
}
