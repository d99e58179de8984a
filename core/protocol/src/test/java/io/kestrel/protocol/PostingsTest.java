package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostingsTest {
    /** A lot is 1,000 of asset 7, and costs 10 of asset 2 a tick. */
    private static final Pricing PRICING = new Pricing() {
        @Override
        public int base(int instrument) {
            return 7;
        }

        @Override
        public int quote(int instrument) {
            return 2;
        }

        @Override
        public long baseUnits(int instrument) {
            return 1_000;
        }

        @Override
        public long quoteUnits(int instrument) {
            return 10;
        }
    };

    private final Postings postings = new Postings();

    @Test
    void eachSideReceivesWhatTheOtherPays() {
        assertThat(postings.setToFill(PRICING, 1, true, 25, 3)).isTrue();
        assertThat(listed()).containsExactly("-750 of 2", "3000 of 7");
        assertThat(postings.setToFill(PRICING, 1, false, 25, 3)).isTrue();
        assertThat(listed()).containsExactly("-3000 of 7", "750 of 2");
    }

    @ParameterizedTest
    @CsvSource({
        "0,1",
        "1,0",
        "-1,1",
        "1,-1",
        "-1,-1",
        "4294967296,4294967297",
        "1000000000000000000,1",
        "1,10000000000000000"
    })
    void anAmountThatIsNotPositiveOrDoesNotFitIsRefused(long price, long lots) {
        assertThat(postings.setToFill(PRICING, 1, true, price, lots)).isFalse();
        assertThat(postings.setToFill(PRICING, 1, false, price, lots)).isFalse();
    }

    private List<String> listed() {
        return IntStream.range(0, postings.count())
                .mapToObj(posting -> postings.units(posting) + " of " + postings.asset(posting))
                .toList();
    }
}
