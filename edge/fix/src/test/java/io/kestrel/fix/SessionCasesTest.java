package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The session-level test cases of FIX 4.4, volume 2, by their numbers there. Each side has sent its Logon, as message 1. */
class SessionCasesTest {
    private static final String ANY = "012345A89jrB";

    final Firm firm = new Firm();

    @BeforeEach
    void logOn() throws Exception {
        firm.logOn("141=Y");
        expect("35=A 34=1 141=Y");
    }

    @AfterEach
    void close() {
        firm.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"3", "j"})
    void case7ARejectIsCountedAndLoggedButNeverAnswered(String type) {
        List<String> log = new ArrayList<>();
        firm.conversation().logBy(log::add);
        String fields = "45=1 372=r" + (type.equals("j") ? " 380=3" : "");
        firm.send(type, fields).send(type, fields);

        expect();
        expectNext(4);
        assertThat(log).singleElement().asString().startsWith("has rejected message 1;");
    }

    @Test
    void aLaterLogonResetsTheSequenceNumbers() {
        expectNext(2);
        firm.send("A", "34=1 98=0 108=300 141=Y");

        expect("35=A 34=1 141=Y");
        expectNext(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"52=20200101-00:00:00", "464=Y", "49=OTHER", "789=5"})
    void aLaterLogonThatIsRefusedResetsNothing(String fault) {
        expectNext(2);
        firm.send("A", "34=1 98=0 108=300 141=Y " + fault);

        expect("35=5 34=3");
        expectEnded();
        assertThat(firm.conversation().store.getNextTargetMsgSeqNum()).isEqualTo(3);
    }

    /** All that the gateway has sent since the last call: each message has at least these fields. */
    final void expect(String... messages) {
        List<Map<Integer, String>> sent = firm.read(ANY);
        assertThat(sent).hasSameSizeAs(messages);
        for (int i = 0; i < messages.length; i++) {
            assertThat(sent.get(i)).containsAllEntriesOf(Firm.fields(messages[i]));
        }
    }

    /** The session goes on, and takes this number as the firm's next. */
    final void expectNext(int sequence) {
        firm.nextSequence = sequence;
        firm.send("1", "112=next");
        expect("35=0 112=next");
        assertThat(firm.conversation().outbox.isDisconnected()).isFalse();
    }

    final void expectEnded() {
        assertThat(firm.conversation().outbox.isDisconnected()).isTrue();
    }
}
