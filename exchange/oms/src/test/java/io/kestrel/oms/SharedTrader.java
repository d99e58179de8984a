package io.kestrel.oms;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.List;
import java.util.SplittableRandom;

/** One of a shared account's clients, for tests. */
record SharedTrader(TestOms oms, TradeKey key, SplittableRandom random) {
    SharedTrader(TestOms oms, int account) {
        this(oms, new TradeKey(account, 1, 0), new SplittableRandom(account));
    }

    SharedRequest buy(long price, long lots) {
        return request(Requests.buy(0, 0, price, lots), RequestId.NONE, 0);
    }

    SharedRequest cancel(RequestId target) {
        return request(Requests.of(0, 0, Action.CANCEL, 0, 0), target, 0);
    }

    SharedRequest cancelAll() {
        return request(Requests.of(0, 0, Action.CANCEL_ALL, 0, 0), RequestId.NONE, 0);
    }

    /** Under a new ID, from a clock that is so far ahead. */
    SharedRequest request(Request terms, RequestId target, long aheadMs) {
        return new SharedRequest(
                key,
                RequestId.at(oms.timeMs + aheadMs, random),
                random.nextLong(),
                SharedRequest.DEFAULT_VALID_MS,
                target,
                SharedRequest.Terms.of(terms, true));
    }

    SharedAnswer send(SharedRequest request) {
        return send(oms, List.of(request)).get(0);
    }

    static List<SharedAnswer> send(TestOms oms, List<SharedRequest> requests) {
        var call = new OmsCall.SubmitShared(requests, oms.tickMs, 1);
        return ((OmsReply.SharedAnswers) oms.command(TestOms.NODE, call)).answers();
    }

    OmsReply.SharedOrder lookUp(RequestId id) {
        return oms.query(new OmsCall.GetSharedOrder(new RequestName(key.account(), id)), OmsReply.SharedOrder.class);
    }
}
