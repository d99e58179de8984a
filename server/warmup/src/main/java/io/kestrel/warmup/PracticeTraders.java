package io.kestrel.warmup;

import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderLoop;
import io.kestrel.client.TraderOptions;
import io.kestrel.client.TraderSession;
import io.kestrel.platform.Address;
import io.kestrel.platform.DutyCycle;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Report;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/** The traders of a {@link PracticeVenue}. They send in waves, each once the last is answered, and so never pile up work. */
final class PracticeTraders implements DutyCycle, TraderListener {
    static final int ACCOUNTS = 64;
    /** Most waves are small, since code that runs once a turn needs thousands of turns to be compiled. */
    private static final int USUAL_WAVE = 48;

    private static final int LARGE_WAVE = 1_000;
    private static final int WAVES_PER_LARGE = 50;

    private final Platform platform;
    private final TraderLoop loop;
    private final TraderSession[] sessions = new TraderSession[ACCOUNTS];
    private final PracticeFlow flow = new PracticeFlow();
    private final AtomicLong wanted = new AtomicLong();
    private final AtomicLong answered = new AtomicLong();
    private long sent;

    PracticeTraders(Platform platform, Address gateway, IntFunction<Key> keys) {
        this.platform = platform;
        loop = new TraderLoop(platform);
        for (int i = 0; i < ACCOUNTS; i++) {
            // Requests come with and without deadlines. None may expire, however slowly the practice goes.
            TraderOptions options = TraderOptions.DEFAULT.withDeadlineMs(i % 2 == 0 ? 0 : Integer.MAX_VALUE);
            sessions[i] = loop.open(List.of(gateway), keys.apply(i + 1), options, this);
        }
    }

    /** Asks for this many more requests. Any thread may. */
    void send(int requests) {
        wanted.addAndGet(requests);
    }

    /** Any thread may ask. */
    boolean areAnswered() {
        return answered.get() == wanted.get();
    }

    @Override
    public boolean run(long nowNs) {
        if (sent - answered.get() < USUAL_WAVE) {
            int most = platform.random().nextInt(WAVES_PER_LARGE) == 0 ? LARGE_WAVE : USUAL_WAVE;
            for (int left = 1 + platform.random().nextInt(most); left > 0 && sent < wanted.get(); left--) {
                TraderSession session = sessions[platform.random().nextInt(ACCOUNTS)];
                if (session.isLoggedOn()) {
                    long number = session.send(flow.next(session.account(), session.nextRequest()));
                    sent += number == TraderSession.NOT_SENT ? 0 : 1;
                }
            }
        }
        return loop.poll(nowNs);
    }

    @Override
    public void onAnswer(Report answer) {
        answered.incrementAndGet();
    }
}
