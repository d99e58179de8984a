package io.kestrel.oms;

import io.kestrel.oms.sessions.BrokerLogins;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.TradingState;
import io.kestrel.replication.Image;
import io.kestrel.replication.log.Envelope;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * What a restore that loses data appends to a group's image. It is part of the state from the first instant, so no
 * trader can act on the old balances or with a revoked key before the operator has made up for the loss.
 *
 * @param revoked every key that is known to have been revoked since the backup
 * @param claims the broker keys that are known to have claimed their accounts
 * @param cutoff for the first group's next opening; empty for the others
 * @param applied whether all but the cutoff is in the image already
 * @param lastTimeMs the latest date of what is lost. The clocks may be behind it, and shared accounts' IDs of up to then have been decided
 */
public record LossyRestore(
        List<Identity> revoked,
        @Since(6) List<Identity> claims,
        @Since(7) List<Cutoff.Range> cutoff,
        @Since(7) boolean applied,
        @Since(8) long lastTimeMs) {
    /** A replica that passed over the cutoff or the date would have another state. */
    public static final Envelope<LossyRestore> ENVELOPE = new Envelope<>(LossyRestore.class, 3);

    public LossyRestore(List<Identity> revoked, List<Identity> claims, List<Cutoff.Range> cutoff) {
        this(revoked, claims, cutoff, false, 0);
    }

    public LossyRestore(List<Identity> revoked, List<Identity> claims) {
        this(revoked, claims, List.of());
    }

    /** Reads what is left of an image, which is nothing unless such a restore wrote it. Returns the cutoff that is yet to be written. */
    static List<Cutoff.Range> applyRest(InputStream image, OmsState state, BrokerLogins brokers) throws IOException {
        List<Cutoff.Range> cutoff = List.of();
        for (InputStream rest = new ByteArrayInputStream(image.readAllBytes()); rest.available() > 0; ) {
            LossyRestore kept = ENVELOPE.read(rest);
            if (!kept.applied) {
                state.venue.setState(0, TradingState.HALTED);
                kept.revoked.forEach(key -> state.revocations.keep(key, state.venue.hasRules3()));
                kept.claims.forEach(brokers::keepClaim);
                if (kept.lastTimeMs != 0 && state.venue.has(Feature.SHARED_ACCOUNTS)) {
                    state.shared.onRecovery(kept.lastTimeMs);
                }
            }
            cutoff = kept.cutoff;
        }
        return cutoff;
    }

    /** The backup's rules may have no room for a cutoff in the state. So one that is yet to be written follows each image. */
    static Image append(Image state, List<Cutoff.Range> cutoff) {
        return cutoff.isEmpty()
                ? state
                : state.then(Image.of(ENVELOPE.seal(new LossyRestore(List.of(), List.of(), cutoff, true, 0))));
    }
}
