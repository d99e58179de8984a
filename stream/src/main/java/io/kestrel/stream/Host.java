package io.kestrel.stream;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Rules;
import io.kestrel.replication.Image;
import io.kestrel.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Puts a {@link Machine} between its streams: fenced inlets before it, and message buffers after it. */
public final class Host implements StateMachine {
    /** Of keys other than traders'. The list is part of every digest. */
    public static final int MAX_REVOKED = 8_192;

    /** Hears what each command did. */
    public interface Observer {
        void onApplied(long index, Applied applied);

        default void onCommit(long index, long nowNs) {}
    }

    private final Buffers buffers;
    private final Function<Outboxes, Machine> factory;
    private final Observer observer;
    private final NavigableMap<String, Inlet> inlets = new TreeMap<>();
    private final Set<Identity> revoked = new LinkedHashSet<>();
    private Machine machine;
    private long appliedIndex;

    public Host(Buffers buffers, Function<Outboxes, Machine> factory, Observer observer) {
        this.buffers = buffers;
        this.factory = factory;
        this.observer = observer;
        this.machine = newMachine();
    }

    /** The machine is replaced when a snapshot is installed, so do not keep it. */
    public Machine machine() {
        return machine;
    }

    public long appliedIndex() {
        return appliedIndex;
    }

    /** A stream's inlet, for reading. One that was never fenced or appended to is at the start. */
    public Inlet inlet(String stream) {
        Inlet inlet = inlets.get(stream);
        return inlet != null ? inlet : new Inlet(stream);
    }

    /** Keys that this group refuses. */
    public Set<Identity> revoked() {
        return revoked;
    }

    public List<NodeStatus.Input> inputs() {
        return inlets.values().stream().map(Inlet::state).toList();
    }

    @Override
    public void apply(long index, long timeMs, DirectBuffer bytes) {
        LogCommand command = LogCommand.CODEC.decode(bytes);
        appliedIndex = index;
        NodeMessage.Refusal refusal = null;
        DirectBuffer reply = null;
        if (command instanceof LogCommand.Submit submit) {
            machine.onSubmit(submit.batch(), timeMs);
        } else if (command instanceof LogCommand.Append append) {
            // No append can succeed without a fence, so only a fence need make an inlet.
            Inlet inlet = isBounded() ? inlet(append.stream()) : open(append.stream());
            refusal = inlet.admit(append.epoch());
            if (refusal == null) {
                refusal = inlet.append(append.block(), machine, timeMs);
            }
        } else if (command instanceof LogCommand.Intake intake) {
            refusal = open(intake.stream()).take(intake.excerpt(), machine);
        } else if (command instanceof LogCommand.StartReading start && mayPassOver(start)) {
            open(start.stream()).passOver(start.after());
        } else if (command instanceof LogCommand.Fence fence) {
            refusal = fence.guest().isEmpty() || machine.onGuest(fence.stream(), fence.guest())
                    ? open(fence.stream()).fence(fence.epoch())
                    : NodeMessage.Refusal.NOT_WANTED;
        } else if (command instanceof LogCommand.Trim trim) {
            trim(trim);
        } else if (command instanceof LogCommand.Call call) {
            reply = machine.onCommand(call.body(), timeMs);
        } else if (command instanceof LogCommand.StartEra start) {
            start.published().forEach(this::goOnFrom);
            machine.startEra(start.era(), timeMs);
        } else if (command instanceof LogCommand.StartGeneration start && isBlank()) {
            Position first = Generations.founding(start.generation());
            start.streams().forEach(stream -> buffers.named(stream).skipTo(first, first));
            machine.startGeneration(start.generation());
        } else if (command instanceof LogCommand.StartRules start
                && start.version() > machine.rules().started()) {
            if (!isBounded()) {
                inlets.entrySet()
                        .removeIf(inlet -> inlet.getValue().tail().id() == 0 && !machine.keepsFence(inlet.getKey()));
            }
            machine.startRules(start.version(), timeMs);
        } else if (command instanceof LogCommand.Revoke revoke) {
            if (!isBounded() || revoked.size() < MAX_REVOKED) {
                revoked.add(revoke.key());
            }
            refusal = revoked.contains(revoke.key()) ? null : NodeMessage.Refusal.NOT_WANTED;
        } else if (command instanceof LogCommand.Skip skip
                && open(skip.stream()).skipTo(skip.to())) {
            buffers.named(skip.stream()).skipTo(skip.to(), skip.to());
        }
        observer.onApplied(index, refusal == null && reply == null ? Applied.DONE : new Applied(refusal, reply));
    }

    @Override
    public void onCommit(long index, long nowNs) {
        observer.onCommit(index, nowNs);
    }

    @Override
    public boolean isPaused() {
        return machine.isPaused();
    }

    @Override
    public void resume() {
        machine.resume();
    }

    @Override
    public long digest() {
        return 31 * machine.digest() + Positions.ENVELOPE.seal(positions()).getInt(0);
    }

    @Override
    public Image image() {
        buffers.mark();
        Image head = Image.of(Positions.ENVELOPE.seal(positions()));
        Image body = machine.image();
        boolean[] inBody = {false};
        return chunk -> {
            if (inBody[0]) {
                return body.writeTo(chunk);
            }
            inBody[0] = !head.writeTo(chunk);
            return true;
        };
    }

    @Override
    public void makeDurable(Runnable done) {
        buffers.makeDurable(done);
    }

    @Override
    public void restore(InputStream image) throws IOException {
        Positions positions = Positions.ENVELOPE.read(image);
        Machine restored = newMachine();
        PushbackInputStream body = new PushbackInputStream(image);
        // A restore gives only a head to a group that is younger than the backup.
        if (positions.startsGeneration() == 0 || hasMore(body)) {
            restored.restore(body);
        }
        if (body.read() >= 0) {
            throw new IllegalStateException("the machine did not read its whole image");
        }
        if (positions.startsGeneration() > 0) {
            restored.startGeneration(positions.startsGeneration());
        }
        replace(restored, positions);
    }

    @Override
    public void reset() {
        replace(newMachine(), new Positions(List.of(), List.of(), List.of(), 0));
    }

    private void replace(Machine restored, Positions positions) {
        machine = restored;
        revoked.clear();
        revoked.addAll(positions.revoked());
        inlets.clear();
        positions.inputs().forEach(input -> inlets.put(input.name(), new Inlet(input)));
        buffers.restore(positions);
    }

    /** An empty stream is left out, because a restored machine may ask for its outbox earlier or later. */
    Positions positions() {
        return new Positions(
                inputs(),
                buffers.all().stream()
                        .filter(buffer -> buffer.lastId() > 0)
                        .map(buffer -> new Positions.Output(buffer.name(), buffer.trimmed(), buffer.last()))
                        .toList(),
                List.copyOf(revoked),
                0);
    }

    /** Whether this group has yet to take any input or write any output. */
    public boolean isBlank() {
        return machine.rules().started() < Rules.BASELINE
                && inlets.isEmpty()
                && positions().outputs().isEmpty();
    }

    /** Nothing comes before a group's founding, whatever has been sent to it. */
    private boolean mayPassOver(LogCommand.StartReading start) {
        return machine.mayPassOver(start.stream()) || Generations.isFounding(start.after());
    }

    /** Under the first rules these tables had no capacities. */
    private boolean isBounded() {
        return machine.rules().started() >= 2;
    }

    private Machine newMachine() {
        Machine made = factory.apply(buffers);
        made.attach(stream -> inlet(stream).tail().id());
        return made;
    }

    private static boolean hasMore(PushbackInputStream in) throws IOException {
        int next = in.read();
        if (next >= 0) {
            in.unread(next);
        }
        return next >= 0;
    }

    private void goOnFrom(NodeStatus.Input published) {
        MessageBuffer buffer = buffers.named(published.name());
        if (buffer.lastId() < published.tail().id()) {
            buffer.skipTo(published.tail(), published.tail());
        }
    }

    private Inlet open(String stream) {
        return inlets.computeIfAbsent(stream, Inlet::new);
    }

    /** The limit is checked here because a consumer may have registered since the trim was proposed. */
    private void trim(LogCommand.Trim trim) {
        MessageBuffer buffer = buffers.named(trim.stream());
        long id = trim.through().id();
        if (id > buffer.trimmed().id() && id <= machine.trimLimit(trim.stream())) {
            buffer.trim(trim.through());
        }
    }
}
