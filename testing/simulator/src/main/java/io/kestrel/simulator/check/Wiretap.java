package io.kestrel.simulator.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.check.Violation.Rule;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Reads what replicas and their clients say to each other, and checks every block, tail and claim of leadership. */
public final class Wiretap {
    /** Hears the decoded messages. */
    @FunctionalInterface
    public interface Listener {
        void onSend(SimLink link, NodeMessage message);
    }

    /** A number that means something only on one link: a subscription's, or that of an attempt on a stream. */
    private record OnLink(SimLink link, String stream, long number) {}

    private record Reading(String stream, long afterId, long lastId) {}

    private final Map<SimHost, String> groups;
    private final Map<String, StreamRecord> streams = new HashMap<>();
    private final Map<String, FenceRecord> fences = new HashMap<>();
    private final Map<OnLink, Long> termOfAttempt = new HashMap<>();
    private final Map<OnLink, Reading> readings = new HashMap<>();
    private final Map<String, SimHost> leaders = new HashMap<>();

    /** The block that each link's receiver is busy with. */
    private final Map<SimLink, NodeMessage.Append> inHand = new HashMap<>();

    private final List<Listener> listeners = new ArrayList<>();

    /** Taps the links that have a replica at either end. {@code groups} gives each replica's group. */
    public Wiretap(World world, Map<SimHost, String> groups) {
        this.groups = groups;
        world.trace().onSend(this::onFrame);
        world.trace().onReceive(this::onArrival);
        world.trace().onHandled(this::onHandled);
    }

    public StreamRecord stream(String name) {
        return streams.computeIfAbsent(name, StreamRecord::new);
    }

    public void listen(Listener listener) {
        listeners.add(listener);
    }

    /** A group that has lost most of its disks may report lower tails and accept older terms than it did. */
    public void forgetFencesAt(String group) {
        fences.keySet().removeIf(name -> name.endsWith(" at " + group));
    }

    /** A group that is recovered from a member which lagged gives the lost IDs to other messages. */
    public void forget(String stream) {
        streams.remove(stream);
    }

    private void onFrame(SimLink link, DirectBuffer frame) {
        if ((frame.getByte(0) & 0xFF) >= NodeMessage.FIRST_TAG
                && (groups.containsKey(link.local()) || groups.containsKey(link.remote()))) {
            NodeMessage message = NodeMessage.CODEC.decode(frame);
            for (Listener listener : listeners) {
                listener.onSend(link, message);
            }
            check(link, message);
        }
    }

    boolean allHaveKeptTrueTime() {
        return groups.keySet().stream().allMatch(SimHost::hasKeptTrueTime);
    }

    boolean hasAnyBeenSlow() {
        return groups.keySet().stream().anyMatch(SimHost::hasBeenSlow);
    }

    private void onArrival(SimLink link, DirectBuffer frame) {
        if (groups.containsKey(link.local())
                && Codec.isOfKind(frame, NodeMessage.Append.class)
                && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Append append
                && append.leastTimeMs() > 0) {
            inHand.put(link, append);
        }
    }

    private void onHandled(SimLink link) {
        NodeMessage.Append append = inHand.remove(link);
        if (append != null) {
            stream(append.stream()).sendersTimes.onHandled(append, link.local());
        }
    }

    private void check(SimLink link, NodeMessage message) {
        String sender = link.local().name();
        if (message instanceof NodeMessage.Fence fence) {
            termOfAttempt.put(
                    new OnLink(link.peer(), fence.stream(), fence.attempt()),
                    fence.epoch().term());
        } else if (message instanceof NodeMessage.Append append) {
            stream(append.stream()).see(sender, append.block());
            if (append.leastTimeMs() > 0) {
                stream(append.stream()).sendersTimes.onSent(append, link.local());
            }
        } else if (message instanceof NodeMessage.Tail tail) {
            stream(tail.stream()).see(sender, tail.tail());
            Long term = termOfAttempt.get(new OnLink(link, tail.stream(), tail.attempt()));
            if (term == null) {
                throw new Violation(Rule.FENCING, sender + " sent " + tail + " to a publisher that never fenced");
            }
            fences.computeIfAbsent(tail.stream() + " at " + groups.get(link.local()), FenceRecord::new)
                    .onTail(term, tail.tail().id());
        } else if (message instanceof NodeMessage.Subscribe subscribe) {
            readings.put(
                    new OnLink(link.peer(), "", subscribe.subscription()),
                    new Reading(subscribe.stream(), subscribe.afterId(), subscribe.lastId()));
        } else if (message instanceof NodeMessage.SubscribeFor subscribe) {
            check(link, subscribe.whole());
        } else if (message instanceof NodeMessage.SubscribeAccounts subscribe) {
            check(link, subscribe.whole());
        } else if (message instanceof NodeMessage.Relayed relayed) {
            check(link, new NodeMessage.Picked(relayed.subscription(), relayed.excerpt()));
        } else if (message instanceof NodeMessage.Picked picked) {
            Excerpt excerpt = picked.excerpt();
            StreamRecord stream =
                    advance(sender, new OnLink(link, "", picked.subscription()), excerpt.after(), excerpt.last());
            stream.see(sender, excerpt.after());
            stream.see(sender, excerpt.last());
        } else if (message instanceof NodeMessage.Messages messages) {
            Block block = messages.block();
            advance(sender, new OnLink(link, "", messages.subscription()), block.after(), block.last())
                    .see(sender, block);
        } else if (message instanceof NodeMessage.Leadership claim && claim.leading()) {
            String term = "term " + claim.term() + " of " + groups.get(link.local());
            SimHost rival = leaders.put(term, link.local());
            if (rival != null && !rival.equals(link.local())) {
                throw new Violation(Rule.ONE_LEADER_A_TERM, sender + " and " + rival + " have both led " + term);
            }
        }
    }

    private StreamRecord advance(String sender, OnLink subscription, Position after, Position last) {
        Reading reading = requireNonNull(readings.get(subscription));
        if (after.id() != reading.afterId() || last.id() > reading.lastId()) {
            throw new Violation(
                    Rule.WHOLE_RANGES,
                    sender + " answered " + reading + " with the IDs after " + after.id() + " through " + last.id());
        }
        readings.put(subscription, new Reading(reading.stream(), last.id(), reading.lastId()));
        return stream(reading.stream());
    }
}
