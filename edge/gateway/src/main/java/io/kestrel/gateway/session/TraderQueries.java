package io.kestrel.gateway.session;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Traders' queries to one group. Sessions take turns, with one query each at order management, and together they leave
 * most of the link's window to logons and the gateway's own calls.
 */
final class TraderQueries {
    static final int MAX_A_SESSION = 8;
    static final OmsReply TOO_MANY = new OmsReply.Failed(MAX_A_SESSION + " queries are already waiting for an answer");

    private static final int MAX_ASKED = 16;

    private record Query(OmsCall.Query query, Consumer<OmsReply> answer) {}

    private final OmsGroup group;
    private final ArrayDeque<Asker> turns = new ArrayDeque<>();
    private int asked;

    TraderQueries(OmsGroup group) {
        this.group = group;
    }

    static boolean isForAnyone(OmsCall.Query query) {
        return query instanceof OmsCall.GetInstruments || query instanceof OmsCall.GetAssets;
    }

    /** The one account whose trader may ask this, or zero. */
    static int accountOf(OmsCall.Query query) {
        if (query instanceof OmsCall.GetBalances balances) {
            return balances.account() == balances.lastAccount() ? balances.account() : 0;
        } else if (query instanceof OmsCall.GetOpenOrders orders) {
            return orders.account();
        }
        return query instanceof OmsCall.GetOrder order ? order.account() : 0;
    }

    Asker newAsker(BaseSession session) {
        return new Asker(session);
    }

    private void askNext() {
        while (asked < MAX_ASKED && !turns.isEmpty()) {
            turns.remove().takeTurn();
        }
    }

    /** One session's queries. The first has been asked, or waits for its turn. */
    final class Asker {
        private final ArrayDeque<Query> queries = new ArrayDeque<>();
        private final BaseSession session;

        private Asker(BaseSession session) {
            this.session = session;
        }

        /** Returns false if too many are waiting. */
        boolean ask(OmsCall.Query query, Consumer<OmsReply> answer) {
            if (queries.size() == MAX_A_SESSION) {
                return false;
            }
            queries.add(new Query(query, answer));
            if (queries.size() == 1) {
                turns.add(this);
                askNext();
            }
            return true;
        }

        /** A query that has been asked keeps its place in the window, since order management still has it to answer. */
        void close() {
            if (!queries.isEmpty()) {
                queries.clear();
                turns.remove(this);
            }
        }

        private void takeTurn() {
            asked++;
            group.askAs(session, queries.element().query(), this::onReply);
        }

        private void onReply(OmsReply reply) {
            asked--;
            Query answered = queries.poll();
            // Traders may go on from a page's last balance, so they are given no empty page but the last.
            if (answered != null
                    && answered.query() instanceof OmsCall.GetBalances get
                    && reply instanceof OmsReply.Balances page
                    && page.more()
                    && page.balances().isEmpty()) {
                queries.addFirst(new Query(get.after(page), answered.answer()));
                answered = null;
            }
            if (!queries.isEmpty()) {
                turns.add(this);
            }
            if (answered != null) {
                answered.answer().accept(reply);
            }
            askNext();
        }
    }
}
