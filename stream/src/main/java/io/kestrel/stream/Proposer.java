package io.kestrel.stream;

import io.kestrel.protocol.Writer;
import io.kestrel.replication.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A leader's way into its log. It tells each proposer what its command did, for as long as the node leads. */
public final class Proposer implements Host.Observer {
    private record Waiter(long index, Consumer<Applied> done) {}

    private final Supplier<Replica> replica;
    private final Writer out = new Writer();
    private final Deque<Waiter> waiters = new ArrayDeque<>();

    public Proposer(Supplier<Replica> replica) {
        this.replica = replica;
    }

    /** Does nothing once the lead is lost, and then {@code done} never runs. */
    public void propose(LogCommand command, Consumer<Applied> done) {
        if (replica.get().isLeading()) {
            waiters.addLast(new Waiter(
                    replica.get()
                            .propose(
                                    LogCommand.CODEC.write(command, out.clear()).view()),
                    done));
        }
    }

    /** See {@link Replica#confirm}. */
    public void confirm(Runnable action) {
        if (replica.get().isLeading()) {
            replica.get().confirm(action);
        }
    }

    /** How many commands are proposed and not yet applied. */
    public int waiting() {
        return waiters.size();
    }

    /** Another leader may put other commands at these indexes. */
    public void forget() {
        waiters.clear();
    }

    @Override
    public void onApplied(long index, Applied applied) {
        if (!waiters.isEmpty() && waiters.getFirst().index == index) {
            waiters.removeFirst().done.accept(applied);
        }
    }
}
