package io.kestrel.node.port;

import io.kestrel.bus.BusMachine;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OldRelease;
import io.kestrel.stream.apply.MachineAdapter;
import org.agrona.DirectBuffer;

/**
 * Keeps out of the log a registration or a retirement from a program of 0.3.0 or earlier, which lacks the guard against late copies. With a
 * read key it passes the handshake.
 */
final class OldCallers {
    private static final int GUARDED_FIELDS = 4;

    private final MachineAdapter adapter;

    OldCallers(MachineAdapter adapter) {
        this.adapter = adapter;
    }

    /** Whether the message has been refused, and its sender told. */
    boolean refuses(CallerSession session, NodeMessage message) {
        if (message instanceof NodeMessage.Call call && isOld(call.body())) {
            session.send(new NodeMessage.Rejected(call.call(), OldRelease.refusal("this program")));
            return true;
        }
        return false;
    }

    private boolean isOld(DirectBuffer call) {
        return (Codec.isOfKind(call, BusCall.Register.class) || Codec.isOfKind(call, BusCall.Retire.class))
                && adapter.machine() instanceof BusMachine
                && call.capacity()
                        < BusCall.CODEC
                                .encode(BusCall.CODEC.decode(call), GUARDED_FIELDS)
                                .capacity();
    }
}
