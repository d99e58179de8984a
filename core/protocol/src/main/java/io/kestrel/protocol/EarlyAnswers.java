package io.kestrel.protocol;

import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;

/**
 * Requests that matching has committed, as order management's leader tells a gateway before it has committed their receipts.
 * The gateway names the accounts in {@link NodeMessage.ChangeAccounts}, and gets any number of {@link NodeMessage.Reply}.
 */
public final class EarlyAnswers {
    /** The number in both. No subscription has it, so a node of an earlier release ignores the request. */
    public static final long CALL = 0;

    private EarlyAnswers() {}

    /** The account's last login or end of a session is at or before {@code loginId} in the reports stream. */
    public static void add(Writer body, int account, long loginId, long request, int group, long sequence) {
        body.varint(account).varint(loginId).varint(request).varint(group).varint(sequence);
    }

    /**
     * Gives each answer with its account, to a gateway that has read the reports through an ID. It leaves out those that may be for
     * a later session than the gateway knows, which uses the same numbers for other requests.
     */
    public static void forEach(DirectBuffer body, long readId, ObjIntConsumer<TraderMessage.AcceptedEarly> action) {
        for (Reader in = new Reader().wrap(body); in.remaining() > 0; ) {
            int account = in.count();
            long loginId = in.varint();
            var answer = new TraderMessage.AcceptedEarly(in.varint(), in.count(), in.varint());
            if (loginId <= readId) {
                action.accept(answer, account);
            }
        }
    }
}
