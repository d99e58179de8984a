package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.MalformedException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogonTest {
    private static final long NOW_MS = Instant.parse("2017-01-01T00:00:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "464=Y | TestMessageIndicator",
                "464=y | invalid",
                "98=1 | EncryptMethod",
                "8=FIX.4.2 | BeginString must be FIX.4.4",
                "35=0 | must be a Logon",
                "108=0 | HeartBtInt",
                "34=7 | MsgSeqNum must be 1",
                "34=x | invalid",
                "789=2 | NextExpectedMsgSeqNum must be 1",
                "43=Y | PossDupFlag",
                "55=I1 | field=55",
                "52=20161231-23:57:59 | SendingTime is over 120 s from the gateway's time, 20170101-00:00:00.000",
                "52=20170101-00:02:01 | SendingTime",
                "52=20161232-00:00:00 | field=52"
            })
    void aRefusalNamesItsCauseAndNotTheKey(String fields, String cause) {
        assertThatThrownBy(() -> Logon.check(logon(fields), NOW_MS, NOW_MS))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(cause)
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "464=N",
                "789=1",
                "141=N 34=7 789=9",
                "9999=own",
                "52=20161231-23:58:00",
                "52=20161231-23:59:60.500"
            })
    void theseAreTaken(String fields) {
        assertThat(Logon.check(logon(fields), NOW_MS, NOW_MS).key()).isEqualTo("secret");
    }

    @Test
    void aWaitInTheSocketDoesNotMakeItOld() {
        assertThat(Logon.check(logon(""), NOW_MS, NOW_MS + 300_000).resets()).isTrue();
    }

    @Test
    void aWrongCheckSumIsRefused() {
        assertThatThrownBy(() -> Logon.check(logon("").replace("FIRM", "FARM"), NOW_MS, NOW_MS))
                .hasMessage("the Logon is garbled");
    }

    private static String logon(String fields) {
        return Firm.message("A", 1, "52=20170101-00:00:00 98=0 108=30 141=Y 554=secret " + fields);
    }
}
