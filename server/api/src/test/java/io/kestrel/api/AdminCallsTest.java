package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.OmsClient;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminCallsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            oms-2 has not cleared this key; send the same transfer with every order-management group | false
            the venue is overloaded: once kestrel status is clear, send the transfer under a new key  | true
            this key was used for a transfer with other content                                       | true
            """)
    void aTransfersRefusalIsFinalUnlessItLeavesTheKeyFree(String cause, boolean isFinal) {
        Refusal refusal = AdminCalls.refusalOfTransfer(new OmsClient.Refused(cause));

        assertThat(refusal.body.get("final").asBoolean()).isEqualTo(isFinal);
    }
}
