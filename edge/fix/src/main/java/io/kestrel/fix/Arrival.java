package io.kestrel.fix;

import io.kestrel.protocol.Restores;
import io.kestrel.protocol.TraderMessage;

/**
 * The facts of one logon.
 *
 * @param generation the venue's, which a drop copy's {@code loggedOn} does not show: that is where it asks to start
 * @param resets whether it starts the sequence numbers afresh
 * @param writersLastRequest the account's last request when the connection that last saved the session was over
 */
record Arrival(
        int account,
        int keySerial,
        long keySecret,
        int generation,
        Restores restores,
        boolean resets,
        boolean cancelsOnDisconnect,
        TraderMessage.LoggedOn loggedOn,
        long writersLastRequest) {}
