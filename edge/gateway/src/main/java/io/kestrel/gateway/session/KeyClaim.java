package io.kestrel.gateway.session;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether a broker's key has shut out the traders of all its accounts, in every group. A logon promises that, so it waits for all those
 * groups until one of them has it on record. The first logon that they have all answered puts it there.
 */
final class KeyClaim {
    private final RangeSession session;
    private final List<OmsGroup> answered = new ArrayList<>();
    private final List<OmsGroup> untold = new ArrayList<>();
    private boolean complete;

    KeyClaim(RangeSession session) {
        this.session = session;
    }

    boolean isComplete() {
        return complete;
    }

    boolean hasAnswerOf(OmsGroup group) {
        return answered.contains(group);
    }

    void ask(OmsGroup group) {
        session.call(
                group,
                new OmsCall.GetClaim(
                        session.keyRange().first(), session.keyRange().last(), session.keySerial()),
                reply -> {
                    answered.add(group);
                    boolean recorded = reply instanceof OmsReply.Claim claim && claim.complete();
                    if (!recorded) {
                        untold.add(group);
                    }
                    if (recorded || complete) {
                        onComplete();
                    }
                });
    }

    void onComplete() {
        complete = true;
        untold.forEach(group -> session.call(
                group,
                new OmsCall.CompleteClaim(
                        session.keyRange().first(), session.keyRange().last(), session.keySerial()),
                done -> {}));
        untold.clear();
    }
}
