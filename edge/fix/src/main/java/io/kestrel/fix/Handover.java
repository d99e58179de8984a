package io.kestrel.fix;

/**
 * What a connection leaves for the next logon to know about its tickets. Releases before 0.4.0 left none, which reads as
 * the most doubtful one.
 *
 * @param keySerial of the key that it logged on with
 * @param entersLater whether its requests may outlive it, which they may not under cancel-on-disconnect
 * @param firstStranded the unfinished tickets from this number on are still to be rejected; or zero
 * @param remembersAll whether every ClOrdID that the session has ever had is still known
 */
record Handover(int keySerial, boolean entersLater, long firstStranded, boolean remembersAll) {
    static final Handover OF_NEW_SESSION = new Handover(0, false, 0, true);
}
