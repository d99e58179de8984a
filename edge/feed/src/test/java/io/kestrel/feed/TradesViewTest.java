package io.kestrel.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.protocol.BookChange;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** In this stream each even ID is a trade of the subscribed book, and each odd one of another. */
class TradesViewTest {
    private final TradeTape tape = new TradeTape(1_000, 2_000);
    private final List<Long> got = new ArrayList<>();
    private boolean live;
    private long era;
    private final ChannelView view = new TradesView(Books.LISTED, tape, () -> OptionalLong.of(era), frame -> {
        if (live) {
            take(Wire.message(frame));
        }
    });

    @Test
    void aReaderResumesOverPagesWhileTradingGoesOnAndGetsEachTradeOnce() {
        tradeThrough(2_400);
        int pages = 0;
        for (PageStart place = new PageStart.AfterTrade(1_010, 0); place != null; pages++) {
            SubscriberPage.Part page = (SubscriberPage.Part) requireNonNull(view.page(place, 0));
            take(Wire.message(page));
            live = page.live();
            place = page.next();
            tradeThrough(tape.lastId() + 50);
        }
        view.publish();

        assertThat(pages).isEqualTo(3);
        assertThat(got).isEqualTo(evens(1_012, 2_550));
    }

    @Test
    void tradesFromBeforeTheProcessFollowedTheBookAreReadOnceForAllWhoWait() {
        tradeThrough(1_010);
        assertThat(after(990)).isNull();
        assertThat(after(900)).isNull();
        TradeTape earlier = requireNonNull(tape.takeWanted());
        while (earlier.lastId() < 1_000) {
            earlier.onChange(earlier.lastId() + 1, tradeAt(earlier.lastId() + 1));
        }
        tape.prepend(earlier);

        take(Wire.message(after(900)));
        assertThat(got).isEqualTo(evens(902, 1_010));
        assertThat(after(990)).isInstanceOf(SubscriberPage.Part.class);
        assertThat(tape.takeWanted()).isNull();
    }

    @Test
    void whatCannotBeShownWholeIsAGap() {
        tradeThrough(3_010);
        assertThat(after(1_009)).isEqualTo(new SubscriberPage.Gap("the trades after that ID are no longer kept"));
        assertThat(after(1_010)).isInstanceOf(SubscriberPage.Part.class);

        assertThat(after(3_011)).isNull();
        assertThat(view.page(new PageStart.AfterTrade(3_011, 0), Long.MAX_VALUE))
                .isInstanceOf(SubscriberPage.Gap.class);

        tape.onChange(3_011, Books.change(BookChange.Kind.LAPSED, false, 0, 0));
        assertThat(after(3_010)).isInstanceOf(SubscriberPage.Gap.class);
        assertThat(after(3_011)).isInstanceOf(SubscriberPage.Part.class);

        era = 7;
        assertThat(after(3_011)).isInstanceOf(SubscriberPage.Gap.class);
        assertThat(Wire.text(Wire.message(view.page(new PageStart.AfterTrade(3_011, 7), 0))))
                .isEqualTo("{'type':'trades','symbol':'A/B','through':3011,'era':7,'trades':[]}");
    }

    @Test
    void anIdFromBeforeTheWatchBeganIsAGap() {
        tape.onChange(1_001, Books.change(BookChange.Kind.WATCHED, false, 0, 0));
        tradeThrough(1_010);

        assertThat(after(1_000)).isInstanceOf(SubscriberPage.Gap.class);
        assertThat(after(1_001)).isInstanceOf(SubscriberPage.Part.class);
    }

    @Test
    void anIdFromTheSymbolsFormerInstrumentIsAGap() {
        Listed old = Books.LISTED;
        var moved = new Listed(2, "A/B", "A/B", old.priceStep(), old.quantityStep(), 1, 1, false, true);
        var relisted = new TradesView(moved, tape, () -> OptionalLong.of(0), frame -> {});
        tradeThrough(1_010);

        assertThat(relisted.page(new PageStart.AfterTrade(1_004, 0), 0)).isInstanceOf(SubscriberPage.Gap.class);
        assertThat(Wire.text(Wire.message(relisted.page(new PageStart.AfterTrade(1_010, 2L << 32), 0))))
                .isEqualTo("{'type':'trades','symbol':'A/B','through':1010,'era':8589934592,'trades':[]}");
    }

    private @Nullable SubscriberPage after(long id) {
        return view.page(new PageStart.AfterTrade(id, 0), 0);
    }

    private void tradeThrough(long lastId) {
        for (long id = tape.lastId() + 1; id <= lastId; id++) {
            tape.onChange(id, tradeAt(id));
            if (id % 2 == 0) {
                view.onChange(id, tradeAt(id));
            }
        }
    }

    private static BookChange tradeAt(long id) {
        BookChange trade = Books.change(BookChange.Kind.TRADED, true, 1, 1);
        trade.instrument += (int) (id % 2);
        return trade;
    }

    private void take(JsonNode message) {
        message.get("trades").forEach(trade -> got.add(trade.get("id").asLong()));
    }

    private static List<Long> evens(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .filter(id -> id % 2 == 0)
                .boxed()
                .toList();
    }
}
