package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Case 18 of FIX 4.4's session-level tests. */
class RoutingTest {
    private final Firm firm = new Firm();

    @AfterEach
    void close() {
        firm.close();
    }

    /** With memos, the connection ends before the tickets are saved. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachReportGoesToItsOwnRequestsThirdPartyEvenAtTheNextConnection(boolean memos) throws Exception {
        firm.keeper.upgraded = memos;
        firm.logOn("141=Y").read("");
        firm.rests = false;
        firm.buy("11=a 115=ONE 116=desk").buy("11=b").send("q", "11=c 530=7 115=TWO").readOnce();
        assertThat(firm.submitted).hasSize(3);
        firm.submitted.forEach(request -> firm.keeper.onApplied(request.number));
        firm.lastRequest = 3;
        firm.logOn("").read("");
        firm.lastRequest = 0;
        for (int request = 1; request <= 3; request++) {
            firm.answer(Report.Kind.ACCEPTED);
        }

        assertThat(routes(firm.read("8r"))).containsExactly("a ONE desk", "b null null", "c TWO null");
        firm.send("2", "7=1 16=0");
        assertThat(routes(firm.read("8r"))).containsExactly("a ONE desk", "b null null", "c TWO null");
    }

    @Test
    void theGatewaysOwnAnswersGoToWhoeverAsked() throws Exception {
        firm.logOn("141=Y").buy("11=a 115=ONE").read("");
        firm.send("H", "11=a 55=I1 54=1 115=TWO").send("F", "11=b 41=none 55=I1 54=1 115=THREE").send("H", "11=a 55=I1 54=1");

        assertThat(routes(firm.read("89"))).containsExactly("a TWO null", "b THREE null", "a null null");
    }

    @Test
    void aRefusedCancelGoesToItsOwnThirdParty() throws Exception {
        firm.logOn("141=Y").buy("11=a 115=ONE").send("F", "11=b 41=a 55=I1 54=1 115=TWO").read("");
        firm.answer(Report.Kind.ACCEPTED);
        firm.answer(Report.Kind.REFUSED);

        assertThat(routes(firm.read("89"))).containsExactly("a ONE null", "b TWO null");
    }

    private static List<String> routes(List<Map<Integer, String>> messages) {
        return messages.stream()
                .map(message -> message.get(11) + " " + message.get(128) + " " + message.get(129))
                .toList();
    }
}
