package io.kestrel.oms.orders;

import io.kestrel.oms.memory.Fingerprint;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Namesakes;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Spelling;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Recognises a resend whose text is unchanged, but counts differently because its symbol has been listed or has moved since. */
final class Spellings {
    private final VenueTable venue;
    private final Namesakes namesakes;

    Spellings(OmsState state) {
        venue = state.venue;
        namesakes = state.namesakes;
    }

    /** The hash to remember a refused request by. Its numbers do not say what the trader wrote if it came with a spelling. */
    long hashOfRefused(Incoming request, byte[] batch) {
        Optional<Spelling> given = given(request, batch);
        return given.isPresent() ? hashOf(request, given.get()) : request.contentHash();
    }

    /** Whether the same text could have been remembered by this hash. */
    boolean couldHaveHad(long hash, Incoming request, byte[] batch) {
        return given(request, batch).map(List::of).orElseGet(() -> implied(request)).stream()
                .anyMatch(spelling -> hashOf(request, spelling) == hash
                        || (venue.hasRules6() && hashOf(request, spelling.digest()) == hash)
                        || recounted(request, spelling).anyMatch(other -> other == hash));
    }

    /** Whether it may have been counted for another holder of its symbol, and its text is too long to have come along. */
    boolean cannotBeRecounted(Incoming request, byte[] batch) {
        return venue.hasRules6()
                && given(request, batch).filter(Spelling::isDigest).isPresent()
                && isListed(request)
                && namesakes.all(request.instrument).anyMatch(holder -> holder != request.instrument);
    }

    private Optional<Spelling> given(Incoming request, byte[] batch) {
        return request.hasAddendum() && venue.hasRules5()
                ? Spelling.ofMemo(batch, request.memoStart(batch), request.itemEnd)
                : Optional.empty();
    }

    /** A market order that gives only its cash has that as its quantity too, so equal numbers have two spellings. */
    private List<Spelling> implied(Incoming request) {
        if (!venue.hasRules5() || !isListed(request)) {
            return List.of();
        }
        Instrument named = instrument(request.instrument);
        String symbol = instrument(namesakes.latest(named.id())).symbol();
        String price = times(request.price, priceUnit(request, named));
        String stopPrice = times(request.stopPrice, named.tick());
        Spelling whole = new Spelling(symbol, price, times(request.quantity, named.lot()), stopPrice);
        return request.isMarket() && request.price == request.quantity
                ? List.of(whole, new Spelling(symbol, price, "", stopPrice))
                : List.of(whole);
    }

    /** Its hash for each holder of the symbol in whose ticks and lots it can be counted. */
    private LongStream recounted(Incoming request, Spelling spelling) {
        if (!isListed(request)) {
            return LongStream.empty();
        }
        return namesakes.all(request.instrument).mapToObj(this::instrument).flatMapToLong(holder -> {
            long price = count(spelling.price(), priceUnit(request, holder));
            long quantity = request.isMarket() && spelling.quantity().isEmpty()
                    ? price
                    : count(spelling.quantity(), holder.lot());
            long stopPrice = count(spelling.stopPrice(), holder.tick());
            return holder.id() == request.instrument || (price | quantity | stopPrice) < 0
                    ? LongStream.empty()
                    : LongStream.of(request.hashWith(holder.id(), price, quantity, stopPrice));
        });
    }

    private static long hashOf(Incoming request, Spelling spelling) {
        return request.hashWith(0, 0, 0, 0) + Fingerprint.of(spelling.text()).high();
    }

    private boolean isListed(Incoming request) {
        return venue.matchingGroup(request.instrument) != 0;
    }

    private Instrument instrument(int id) {
        return venue.listing(id).instrument();
    }

    private static String priceUnit(Incoming request, Instrument instrument) {
        return request.isMarket()
                ? new BigDecimal(instrument.tick())
                        .multiply(new BigDecimal(instrument.lot()))
                        .toPlainString()
                : instrument.tick();
    }

    private static String times(long count, String unit) {
        return count == 0
                ? ""
                : new BigDecimal(unit)
                        .multiply(BigDecimal.valueOf(count))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    /** Negative if there is an amount, and it is no whole number of units. */
    private static long count(String amount, String unit) {
        long count = Spelling.count(amount, new BigDecimal(unit));
        return count == 0 && !amount.isEmpty() ? -1 : count;
    }
}
