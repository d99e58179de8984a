package io.kestrel.stream;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.replication.Image;
import io.kestrel.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Puts a {@link Machine} between its streams: fenced inlets before it, and message buffers after it. */
public final class Host implements StateMachine {
    /** Hears what each command did. */
    public interface Observer {
        void onApplied(long index, Applied applied);
    }

    private final Buffers buffers;
    private final Function<Outboxes, Machine> factory;
    private final Observer observer;
    private final NavigableMap<String, Inlet> inlets = new TreeMap<>();
    private final Set<Identity> revoked = new LinkedHashSet<>();
    private Machine machine;

    public Host(Buffers buffers, Function<Outboxes, Machine> factory, Observer observer) {
        this.buffers = buffers;
        this.factory = factory;
        this.observer = observer;
        this.machine = factory.apply(buffers);
    }

    /** The machine is replaced when a snapshot is installed, so do not keep it. */
    public Machine machine() {
        return machine;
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
        NodeMessage.Refusal refusal = null;
        DirectBuffer reply = null;
        if (command instanceof LogCommand.Submit submit) {
            machine.onSubmit(submit.batch(), timeMs);
        } else if (command instanceof LogCommand.Append append) {
            Inlet inlet = open(append.stream());
            refusal = inlet.admit(append.epoch());
            if (refusal == null) {
                refusal = inlet.append(append.block(), machine, timeMs);
            }
        } else if (command instanceof LogCommand.Intake intake) {
            refusal = open(intake.stream()).take(intake.excerpt(), machine);
        } else if (command instanceof LogCommand.StartReading start && machine.mayPassOver(start.stream())) {
            open(start.stream()).passOver(start.after());
        } else if (command instanceof LogCommand.Fence fence) {
            refusal = open(fence.stream()).fence(fence.epoch());
        } else if (command instanceof LogCommand.Trim trim) {
            trim(trim);
        } else if (command instanceof LogCommand.Call call) {
            reply = machine.onCommand(call.body(), timeMs);
        } else if (command instanceof LogCommand.StartEra start) {
            machine.startEra(start.era(), timeMs);
        } else if (command instanceof LogCommand.StartRules start
                && start.version() > machine.rules().started()) {
            machine.startRules(start.version(), timeMs);
        } else if (command instanceof LogCommand.Revoke revoke) {
            revoked.add(revoke.key());
        } else if (command instanceof LogCommand.Skip skip
                && open(skip.stream()).skipTo(skip.to())) {
            buffers.named(skip.stream()).skipTo(skip.to(), skip.to());
        }
        observer.onApplied(index, refusal == null && reply == null ? Applied.DONE : new Applied(refusal, reply));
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
        Machine restored = factory.apply(buffers);
        restored.restore(image);
        if (image.read() >= 0) {
            throw new IllegalStateException("the machine did not read its whole image");
        }
        if (positions.startsGeneration() > 0) {
            restored.startGeneration(positions.startsGeneration());
        }
        machine = restored;
        revoked.clear();
        revoked.addAll(positions.revoked());
        inlets.clear();
        positions.inputs().forEach(input -> inlets.put(input.name(), new Inlet(input)));
        positions.outputs().forEach(output -> buffers.named(output.stream()).skipTo(output.trimmed(), output.last()));
        buffers.mark();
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
