package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossMarkerTest {
    @Test
    void aMarkersGroupSharesItsConsumersLogAndRightsButNoOtherStreamsMarker() {
        for (int consumer = 0; consumer < 1_000; consumer++) {
            String group = "kestrel.venue.risk-" + consumer;

            assertThat(LossMarker.groupBeside(group, "trades-1"))
                    .hasSameHashCodeAs(group)
                    .startsWith(group + ".trades-1.")
                    .isPrintable();
        }
    }
}
