package io.kestrel.bus;

import io.kestrel.protocol.BusCall;
import java.util.ArrayList;
import java.util.List;

/**
 * When consumers were last registered or retired, counted over the whole bus group. A call says how far that count had come
 * before it was sent, so a late copy cannot undo what was done since. The count ends when the bus adopts its first list.
 */
final class Registrations {
    static final int KEPT = 1_024;

    /** In place of every stream that the bus does not have, or one key could fill the list with such names. */
    static final String ABSENT_STREAM = "";

    record Latest(long number, String stream, String consumer, boolean registered) {}

    /** As it is stored. The list is oldest first. */
    record State(long forgottenThrough, List<Latest> latest) {}

    private final List<Latest> latest = new ArrayList<>();
    private long forgottenThrough;

    long nextNumber() {
        return latest.isEmpty() ? 1 : latest.get(latest.size() - 1).number + 1;
    }

    /** Why a call is too late, or empty. */
    String objection(BusCall.Registration call) {
        long next = call.nextNumber();
        if (next == 0) {
            return "";
        }
        if (next <= forgottenThrough || next > nextNumber()) {
            return BusCall.Registration.TOO_OLD;
        }
        boolean overtaken = latest.stream()
                .anyMatch(other -> other.number >= next
                        && other.registered != call instanceof BusCall.Register
                        && other.consumer.equals(call.consumer())
                        && (other.stream.equals(call.stream()) || other.stream.equals(ABSENT_STREAM)));
        return overtaken ? call.overtaken() : "";
    }

    void add(String stream, String consumer, boolean registered) {
        Latest added = new Latest(nextNumber(), stream, consumer, registered);
        latest.removeIf(other -> other.stream.equals(stream) && other.consumer.equals(consumer));
        latest.add(added);
        if (latest.size() > KEPT) {
            forgottenThrough = latest.remove(0).number;
        }
    }

    State state() {
        return new State(forgottenThrough, List.copyOf(latest));
    }

    void restore(State state) {
        forgottenThrough = state.forgottenThrough;
        latest.addAll(state.latest);
    }
}
