package io.kestrel.protocol.shared;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;

/**
 * A shared account's request. Order management gives it its number, and finds that of its target.
 *
 * @param content a hash of what the trader wrote, which a retry repeats even if its ticks and lots have changed since
 * @param validMs its deadline, counted from its ID's date
 * @param target the ID of the order that it changes, or {@link RequestId#NONE}
 */
public record SharedRequest(TradeKey key, RequestId id, long content, int validMs, RequestId target, Terms terms) {
    public static final int DEFAULT_VALID_MS = 10_000;

    /**
     * As in a {@link Request}, except that a cancel names no instrument.
     *
     * @param namesLots see {@link Addendum#markNamedLots}
     */
    public record Terms(
            Action action,
            int instrument,
            boolean buy,
            TimeInForce tif,
            int options,
            long price,
            long quantity,
            long stopPrice,
            long expiryMs,
            boolean namesLots) {

        @EveryField(
                of = Request.class,
                except = {"account", "number", "target", "deadlineMs", "totalBefore", "makerRate", "takerRate"})
        public static Terms of(Request request, boolean namesLots) {
            return new Terms(
                    request.action,
                    request.instrument,
                    request.buy,
                    request.tif,
                    request.options,
                    request.price,
                    request.quantity,
                    request.stopPrice,
                    request.expiryMs,
                    namesLots);
        }

        public Request toRequest() {
            Request request = new Request();
            request.action = action;
            request.instrument = instrument;
            request.buy = buy;
            request.tif = tif;
            request.options = options;
            request.price = price;
            request.quantity = quantity;
            request.stopPrice = stopPrice;
            request.expiryMs = expiryMs;
            if (namesLots && request.looksLikeCashAlone()) {
                Addendum.markNamedLots(request);
            }
            return request;
        }
    }

    public RequestName name() {
        return new RequestName(key.account(), id);
    }

    /** Whether its IDs are what its action needs, and its numbers fit a {@link Request} and a login. */
    public boolean isWellFormed() {
        return (terms.instrument | terms.options | key.serial()) >= 0
                && id.isValid()
                && (terms.toRequest().hasTarget()
                        ? target.isValid() && !target.equals(id)
                        : target.equals(RequestId.NONE));
    }
}
