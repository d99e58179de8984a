package io.kestrel.matching;

import io.kestrel.protocol.Result;
import io.kestrel.stream.Outbox;
import java.util.Arrays;

/** Writes outcomes to the results stream. */
final class ResultEncoder implements Outcomes.Sink {
    /** One of each kind, so that no reference is ever stored. */
    private final Result[] results =
            Arrays.stream(Result.Kind.values()).map(ResultEncoder::ofKind).toArray(Result[]::new);

    private final Addresser addresser;
    private final Outbox outbox;

    ResultEncoder(Addresser addresser, Outbox outbox) {
        this.addresser = addresser;
        this.outbox = outbox;
    }

    private static Result ofKind(Result.Kind kind) {
        Result result = new Result();
        result.kind = kind;
        return result;
    }

    @Override
    public void write(Outcomes.Outcome[] outcomes, int count, Item[] items) {
        for (int at = 0; at < count; at++) {
            Outcomes.Outcome outcome = outcomes[at];
            Item item = items[outcome.item];
            Result result = results[outcome.kind];
            result.sequence = item.sequence;
            result.instrument = item.instrument;
            result.account = item.account;
            result.takerBuys = Books.isBuy(item.side);
            result.request = outcome.request;
            result.quantity = outcome.quantity;
            result.makerAccount = outcome.makerAccount;
            result.makerRequest = outcome.makerRequest;
            result.price = outcome.price;
            addresser.address(result);
            result.write(outbox.begin());
            outbox.end();
        }
    }
}
