package io.kestrel.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What has happened in a world: a hash of all of it, and events and frames for whoever listens. */
public final class Trace {
    /** Hears what processes log and what is done to them. */
    @FunctionalInterface
    public interface EventListener {
        void onEvent(String host, String event);
    }

    /** Sees a frame at one end of a connection. The frame is valid only during the call. */
    @FunctionalInterface
    public interface FrameListener {
        void onFrame(SimLink link, DirectBuffer frame);
    }

    private final World world;
    private final List<EventListener> eventListeners = new ArrayList<>();
    private final List<FrameListener> sendListeners = new ArrayList<>();
    private final List<FrameListener> receiveListeners = new ArrayList<>();
    private final List<Consumer<SimLink>> handledListeners = new ArrayList<>();
    private final CRC32C crc = new CRC32C();
    private long hash;

    Trace(World world) {
        this.world = world;
    }

    /** Covers the time and content of every event and frame so far. */
    public long hash() {
        return hash;
    }

    public void onEvent(EventListener listener) {
        eventListeners.add(listener);
    }

    /** Shows each frame as its sender hands it over, whether or not it will arrive. */
    public void onSend(FrameListener listener) {
        sendListeners.add(listener);
    }

    /** Shows each frame just before its receiver sees it. */
    public void onReceive(FrameListener listener) {
        receiveListeners.add(listener);
    }

    /** Tells when the receiver has finished with the frame that was last shown on a link, or has died of it. */
    public void onHandled(Consumer<SimLink> listener) {
        handledListeners.add(listener);
    }

    public void event(String host, String event) {
        mix(31L * host.hashCode() + event.hashCode());
        for (EventListener listener : eventListeners) {
            listener.onEvent(host, event);
        }
    }

    void received(SimLink link, DirectBuffer frame) {
        for (FrameListener listener : receiveListeners) {
            listener.onFrame(link, frame);
        }
    }

    void handled(SimLink link) {
        for (Consumer<SimLink> listener : handledListeners) {
            listener.accept(link);
        }
    }

    void sent(SimLink link, byte[] frame) {
        crc.reset();
        crc.update(frame);
        mix(crc.getValue() << 16
                | (long) link.local().index() << 8
                | link.remote().index());
        for (FrameListener listener : sendListeners) {
            listener.onFrame(link, new UnsafeBuffer(frame));
        }
    }

    private void mix(long value) {
        hash = Long.rotateLeft(hash ^ value, 23) * 0x9E3779B97F4A7C15L + world.nowNs();
    }
}
