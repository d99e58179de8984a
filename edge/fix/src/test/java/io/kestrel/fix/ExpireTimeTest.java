package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpireTimeTest {
    @ParameterizedTest
    @CsvSource({
        "20981231-23:59:60, 2099-01-01T00:00:00Z",
        "20981231-23:59:60.500, 2099-01-01T00:00:00Z",
        "20960229-12:00:00.123456789012, 2096-02-29T12:00:00.123Z"
    })
    void anyTimeThatFixAllowsIsTaken(String time, Instant expiry) throws Exception {
        try (Firm firm = new Firm()) {
            firm.logOn("141=Y").buy("11=a 59=6 126=" + time).read("");

            assertThat(firm.submitted).map(request -> request.expiryMs).containsExactly(expiry.toEpochMilli());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"20990230-12:00:00", "20990431-12:00:00", "20990101-24:00:00", "20990101-12:00:60"})
    void oneThatDoesNotExistIsRejected(String time) throws Exception {
        try (Firm firm = new Firm()) {
            assertThat(firm.logOn("141=Y").buy("11=a 59=6 126=" + time).read("3"))
                    .singleElement()
                    .satisfies(reject -> assertThat(reject).containsAllEntriesOf(Firm.fields("371=126 373=6")));
            assertThat(firm.submitted).isEmpty();
        }
    }
}
