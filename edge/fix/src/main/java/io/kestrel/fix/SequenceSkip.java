package io.kestrel.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.List;
import quickfix.Session;
import quickfix.SessionState;
import quickfix.SessionStateListener;

/**
 * Carries out a trader's SequenceReset once the library has verified it, which leaves the library nothing to do. To drop the
 * queued messages that are passed over, it would try every number from 1 to NewSeqNo, and hold the loop for up to half a minute.
 */
final class SequenceSkip implements SessionStateListener {
    private final SessionState state;

    SequenceSkip(SessionState state) {
        this.state = state;
    }

    static SessionState stateOf(Session session) {
        try {
            // The library offers no other way to its queue, or to the time of its last message.
            Field field = Session.class.getDeclaredField("state");
            field.setAccessible(true);
            return (SessionState) field.get(session);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of QuickFIX/J has no Session.state", e);
        }
    }

    @Override
    public void onSequenceResetReceived(int next, boolean gapFill) {
        try {
            if (next > state.getNextTargetMsgSeqNum()) {
                state.setNextTargetMsgSeqNum(next);
                for (int queued : List.copyOf(state.getQueuedSeqNums())) {
                    if (queued < next) {
                        state.dequeue(queued);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
