package io.kestrel.client;

import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;

/** Hears what happens to an account, on the client's loop. A {@link Report} is valid only during the call. */
public interface TraderListener extends SessionListener {
    /**
     * Comes before any other call, and only from a {@link Trader}. A listener that uses its trader should take it from
     * here: {@link Trader#connect} returns on another thread, when reports may already be arriving.
     */
    default void onOpen(Trader trader) {}

    /** After the first logon and each later one. Requests may be sent from the first on, connected or not. */
    default void onLoggedOn(TraderMessage.LoggedOn loggedOn) {}

    /** Whether the logon asks for {@link #onAcceptedEarly}. */
    default boolean hearsEarly() {
        return false;
    }

    /** Matching has committed a request that is still unanswered. This may be missed or repeated, and its answer will say the same. */
    default void onAcceptedEarly(TraderMessage.AcceptedEarly early) {}

    /** The reports after this number are no longer kept. Forget the account's orders: a snapshot follows. */
    default void onReportsLost(long afterReport) {}

    default void onSnapshot(TraderMessage.Snapshot part) {}
}
