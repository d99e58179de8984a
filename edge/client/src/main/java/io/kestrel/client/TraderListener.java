package io.kestrel.client;

import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;

/** Hears what happens to an account, on the client's loop. A {@link Report} is valid only during the call. */
public interface TraderListener {
    /**
     * Comes before any other call, and only from a {@link Trader}. A listener that uses its trader should take it from
     * here: {@link Trader#connect} returns on another thread, when reports may already be arriving.
     */
    default void onOpen(Trader trader) {}

    /** After the first logon and each later one. Requests may be sent from the first on, connected or not. */
    default void onLoggedOn(TraderMessage.LoggedOn loggedOn) {}

    /** Every numbered report, answers included, once and in order. */
    default void onReport(Report report) {}

    /**
     * The answer to a request that was sent through this session, exactly once: see its {@code request},
     * {@code outcome}, {@code group} and {@code sequence}. It precedes that request's fills, unless an earlier run
     * first sent it. {@code TOO_OLD} is no refusal: the request was applied, and its answer is no longer known.
     */
    default void onAnswer(Report answer) {}

    /** Asked at each logon: whether to call {@link #onMarket}. */
    default boolean hearsMarkets() {
        return false;
    }

    /** An instrument, or the venue for 0, has a new {@code state} or {@code phase}. None is repeated after a reconnect, so ask for the instruments then. */
    default void onMarket(Report change) {}

    /** The reports after this number are no longer kept. Forget the account's orders: a snapshot follows. */
    default void onReportsLost(long afterReport) {}

    default void onSnapshot(TraderMessage.Snapshot part) {}

    /** A connection or an attempt has failed. The session tries the next gateway by itself. */
    default void onDisconnected(String cause) {}

    /**
     * The session is over for good. What became of its unanswered requests shows in the account's reports. A
     * {@link Trader} that an exception has ended gives {@code MALFORMED}, and names the exception.
     */
    default void onEnded(CloseCause cause, String detail) {}
}
