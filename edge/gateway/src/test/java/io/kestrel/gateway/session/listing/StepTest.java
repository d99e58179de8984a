package io.kestrel.gateway.session.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Spelling;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the arithmetic in 64 bits with that of {@link BigDecimal}. */
class StepTest {
    private static final String LETTERS = "00000123456789..-e ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1",
                "5",
                "1000",
                "0.01",
                "0.25",
                "2.50",
                "0.00000001",
                "0.00000000000000003",
                "0.000000000000000001",
                "999999999999999999",
                "12345678901234567890.5"
            })
    void itAgreesWithDecimalsOfAnyLength(String text) {
        BigDecimal size = new BigDecimal(text);
        Step step = new Step(size);
        Listed listed = new Listed(1, "I1", "I1", step, step, 1, 1, false, false);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            long count = random.nextLong() >> random.nextInt(64);
            String decimal = size.multiply(BigDecimal.valueOf(count)).toPlainString();
            assertThat(step.times(count)).isEqualTo(decimal);
            assertThat(step.count(decimal)).isEqualTo(Math.max(0, count));

            StringBuilder typed = new StringBuilder();
            random.ints(random.nextInt(21), 0, LETTERS.length()).forEach(at -> typed.append(LETTERS.charAt(at)));
            assertThat(step.count(typed.toString())).as("%s", typed).isEqualTo(Spelling.count(typed.toString(), size));

            long lots = 1L + random.nextInt(3);
            assertThat(listed.averagePrice(BigInteger.valueOf(count), lots))
                    .isEqualTo(new BigDecimal(decimal)
                            .divide(BigDecimal.valueOf(lots), MathContext.DECIMAL128)
                            .toPlainString());
        }
    }
}
