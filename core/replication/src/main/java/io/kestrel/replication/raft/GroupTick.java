package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.replication.log.Envelope;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A count of milliseconds that a leader runs on its monotonic clock. Every other member keeps an upper bound on the latest leader's, so
 * that it can go on from there without losing time. That outlasts a crash but not a reboot. See journal/deadline-tick.md.
 */
public final class GroupTick {
    /** @param group a restore starts the terms again, under another stamp */
    record Kept(int group, PeerMessage.Tick tick, long atNs) {}

    private static final Envelope<Kept> ENVELOPE = new Envelope<>(Kept.class);

    private final Platform platform;
    private final Peers peers;
    private final Scratchpad pad;
    private final int group;
    private final RemoteClock leaders = new RemoteClock();

    /** That of the leader whose tick this is, or zero. */
    private long term;

    /** Whether this member was that leader. */
    private boolean own;

    private long ownOffsetMs;

    GroupTick(Platform platform, String groupStamp, Peers peers, Scratchpad pad) {
        this.platform = platform;
        this.peers = peers;
        this.pad = pad;
        group = groupStamp.hashCode();
        Kept kept = ENVELOPE.open(new UnsafeBuffer(pad.read()), Scratchpad.WITNESS_BYTES);
        if (kept != null && kept.group == group && kept.atNs <= platform.nanoTime()) {
            term = kept.tick.term();
            own = kept.tick.isOwn();
            ownOffsetMs = kept.tick.mostMs() - RemoteClock.millisOf(kept.atNs);
            leaders.onReading(kept.tick.mostMs(), kept.atNs, kept.atNs);
        }
    }

    /** A leader's. */
    public void start(long leadersTerm, long tickMs) {
        term = leadersTerm;
        own = true;
        ownOffsetMs = tickMs - RemoteClock.millisOf(platform.nanoTime());
        save();
        peers.broadcast(question());
    }

    public boolean wasStartedIn(long leadersTerm) {
        return own && term == leadersTerm;
    }

    /** Only for the leader that started it. */
    public long nowMs() {
        return mostMs(platform.nanoTime());
    }

    /** The most that the tick of this term's leader, or of any before it, can show now. Zero if that is not known. */
    public long mostMsSince(long leadersTerm) {
        return term != 0 && term >= leadersTerm ? mostMs(platform.nanoTime()) : 0;
    }

    PeerMessage.Tick answer() {
        return at(platform.nanoTime());
    }

    /** A leader that has just started its tick asks too, so that nobody waits for the next round of questions. */
    void onAsked(String by, PeerMessage.AskTime ask) {
        if (ask.tickTerm() > term) {
            peers.tell(by, question());
        }
    }

    /**
     * Within a term only its leader is believed, since another member's clock may have stood still. A tick from beyond this member's term
     * counts for nothing: it may have outlasted its group in a scratchpad, and must not replace a leader's own.
     */
    void onAnswer(PeerMessage.Tick told, long askedMs, long membersTerm) {
        if (told.term() > membersTerm) {
            return;
        }
        if (told.term() > term || term > membersTerm) {
            term = told.term();
            own = false;
            leaders.forget();
        } else if (told.term() < term || !told.isOwn()) {
            return;
        }
        leaders.onReading(told.mostMs(), askedMs * 1_000_000, platform.nanoTime());
        save();
    }

    private PeerMessage.AskTime question() {
        return new PeerMessage.AskTime(RemoteClock.millisOf(platform.nanoTime()), own ? term : 0);
    }

    private PeerMessage.Tick at(long nowNs) {
        return new PeerMessage.Tick(term, own, term == 0 ? 0 : mostMs(nowNs));
    }

    private long mostMs(long nowNs) {
        return own ? RemoteClock.millisOf(nowNs) + ownOffsetMs : leaders.mostMs(nowNs);
    }

    /** A write that is torn by a kill counts as none, which is safe. */
    private void save() {
        long nowNs = platform.nanoTime();
        pad.write(Scratchpad.WITNESS_BYTES, ENVELOPE.seal(new Kept(group, at(nowNs), nowNs)));
    }
}
