package io.kestrel.node.port;

import io.kestrel.platform.Credentials;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Proof;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Rights;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Uses the cluster's secret for processes that do not hold it. */
public final class KeyDesk {
    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);
    private static final NodeMessage.Verdict UNKNOWN =
            new NodeMessage.Verdict(NOTHING, "busy: the replica hears no leader, so it " + NodeStatus.CANNOT_TELL);

    private final Credentials credentials;

    public KeyDesk(Platform platform) {
        credentials = Credentials.of(platform);
    }

    public void onVouch(CallerSession session, NodeMessage.Vouch request, KnownRevocations revocations) {
        session.require(request.proofs().size() <= NodeMessage.Vouch.MAX_PROOFS, "send so many proofs at once");
        String asker = session.link.identity().subject();
        // The asker's own key may have been revoked.
        boolean current = revocations.areKnown();
        session.send(new NodeMessage.Vouched(
                request.call(),
                current,
                request.proofs().stream()
                        .map(proof -> current ? judge(proof, asker, revocations) : UNKNOWN)
                        .toList()));
    }

    public void onIssue(CallerSession session, NodeMessage.IssueKey request) {
        try {
            session.send(new NodeMessage.Reply(
                    request.call(), NodeMessage.IssueKey.REPLY.encode(issue(session.link, request.key()))));
        } catch (MalformedException | IllegalArgumentException e) {
            session.send(new NodeMessage.Rejected(request.call(), String.valueOf(e.getMessage())));
        }
    }

    private Key issue(Link caller, Identity wanted) {
        if (!wanted.scope().isOfAccount()) {
            throw new IllegalArgumentException("a replica issues only accounts' keys");
        }
        Key key = credentials.issue(wanted);
        // Or a leaked secret would yield keys that outlive it.
        if (!caller.origin().equals(Identity.origin(Scope.ADMIN, key.tag()))) {
            throw new IllegalArgumentException(Rights.OTHER_SECRET + ", which is " + key.tag());
        }
        return key;
    }

    private NodeMessage.Verdict judge(Proof proof, String asker, KnownRevocations revocations) {
        try {
            return new NodeMessage.Verdict(credentials.vouch(proof, asker, revocations::contains), "");
        } catch (MalformedException refusal) {
            return new NodeMessage.Verdict(NOTHING, String.valueOf(refusal.getMessage()));
        }
    }
}
