package io.kestrel.fix;

import io.kestrel.protocol.Since;

/**
 * What a connection leaves for the next logon to know about its tickets. Releases before 0.4.0 left none, which reads as
 * the most doubtful one.
 *
 * @param keySerial of the key that it logged on with
 * @param entersLater whether its requests may outlive it, which they may not under cancel-on-disconnect
 * @param firstStranded the unfinished tickets from this number on are still to be rejected; or zero
 * @param remembersAll whether every ClOrdID that the session has ever had is still known
 * @param keySecret of that key, since a rotation keeps the serial. Zero if an earlier release left none
 */
record Handover(
        int keySerial,
        boolean entersLater,
        long firstStranded,
        boolean remembersAll,
        @Since(8) long keySecret) {
    static final Handover OF_NEW_SESSION = new Handover(0, false, 0, true, 0);

    boolean hasKeyOf(Arrival next) {
        return keySerial == next.keySerial() && (keySecret == 0 || keySecret == next.keySecret());
    }
}
