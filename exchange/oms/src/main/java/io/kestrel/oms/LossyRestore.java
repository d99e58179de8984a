package io.kestrel.oms;

import io.kestrel.oms.sessions.BrokerLogins;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.TradingState;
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
 */
public record LossyRestore(List<Identity> revoked, @Since(6) List<Identity> claims) {
    public static final Envelope<LossyRestore> ENVELOPE = new Envelope<>(LossyRestore.class);

    /** Reads what is left of an image, which is nothing unless such a restore wrote it. */
    static void applyRest(InputStream image, OmsState state, BrokerLogins brokers) throws IOException {
        byte[] rest = image.readAllBytes();
        if (rest.length > 0) {
            state.venue.setState(0, TradingState.HALTED);
            LossyRestore kept = ENVELOPE.read(new ByteArrayInputStream(rest));
            kept.revoked.forEach(key -> state.revocations.keep(key, state.venue.hasRules3()));
            kept.claims.forEach(brokers::keepClaim);
        }
    }
}
