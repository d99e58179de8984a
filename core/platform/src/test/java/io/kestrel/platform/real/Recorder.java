package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Link;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** Lets a test wait for what a loop's listener heard. */
class Recorder implements Link.Listener {
    private final BlockingQueue<Link> opened = new LinkedBlockingQueue<>();
    private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> causes = new LinkedBlockingQueue<>();

    @Override
    public void onOpen(Link link) {
        opened.add(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        // Through the backing buffer, as the checksum reads it.
        byte[] copy = new byte[frame.capacity()];
        frame.byteBuffer().duplicate().clear().get(frame.wrapAdjustment(), copy);
        frames.add(copy);
    }

    @Override
    public void onClose(Link link, String cause) {
        causes.add(cause);
    }

    Link awaitOpen() {
        return await(opened);
    }

    byte[] awaitFrame() {
        return await(frames);
    }

    String awaitClose() {
        return await(causes);
    }

    boolean heardNothing() {
        return opened.isEmpty() && frames.isEmpty() && causes.isEmpty();
    }

    private <T> T await(BlockingQueue<T> events) {
        try {
            return requireNonNull(events.poll(30, TimeUnit.SECONDS), () -> "nothing happened; closes: " + causes);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
