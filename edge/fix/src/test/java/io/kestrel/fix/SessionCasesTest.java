package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The session-level test cases of FIX 4.4, volume 2, by their numbers there. Each side has sent its Logon, as message 1.
 * {@link LogonTest} has cases 1S, 2S and 17, {@link EngineTest} those of silence, and {@link FixSessionTest} 16 and 19. */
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

    @Test
    void case1ALogonThatIsAheadIsAnsweredAndThenTheGapIsAskedFor() throws Exception {
        firm.nextSequence = 9;
        firm.logOn("");

        expect("35=A 34=2", "35=2 7=2 16=0");
    }

    @Test
    void case2bAMessageThatIsAheadWaitsForTheGap() {
        firm.send("1", "34=4 112=early");
        expect("35=2 7=2 16=0");
        firm.send("4", "34=2 123=Y 36=4");

        expect("35=0 112=early");
        expectNext(5);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 34=1, MsgSeqNum too low",
        "4, 34=1 123=Y 36=5, MsgSeqNum too low",
        "0, 34=x, MsgSeqNum is missing or is not a number",
        "0, 8=FIX.4.2, BeginString must be FIX.4.4",
        "D, 8=FIXT.1.1, BeginString must be FIX.4.4"
    })
    void cases2c2i10dEndTheSessionWithTheirCause(String type, String fields, String cause) {
        assertThat(firm.send(type, fields).read(ANY))
                .singleElement()
                .satisfies(logout -> assertThat(logout)
                        .containsEntry(35, "5")
                        .extractingByKey(58)
                        .asString()
                        .contains(cause));
        expectEnded();
    }

    /** Each has the right CheckSum and BodyLength, unless it names one. */
    @ParameterizedTest
    @ValueSource(strings = {"9=2", "9=900", "10=999"})
    void cases2d2m3bAGarbledMessageIsIgnoredAndAskedForAgain(String fault) {
        String body = "35=1|34=2|49=FIRM|52=" + now(0) + "|56=KESTREL|112=lost|";
        receive(framed(body, fault) + Firm.message("0", 3, ""));

        expect("35=2 7=2");
        firm.send("4", "34=2 123=Y 36=3");
        expectNext(4);
    }

    @ParameterizedTest
    @CsvSource({"1, 112=again", "4, 123=Y 36=9"})
    void cases2e10cADuplicateIsIgnored(String type, String fields) {
        firm.send(type, "34=1 43=Y 122=" + now(-5) + " " + fields);

        expect();
        expectNext(2);
    }

    @Test
    void case2fADuplicateFromTheFutureIsRejected() {
        firm.send("0", "43=Y 122=" + now(5));

        expect("35=3 45=2 373=10", "35=5");
    }

    @ParameterizedTest
    @CsvSource({"49=OTHER, 9", "56=OTHER, 9", "52=20200101-00:00:00, 10", "52=20990101-00:00:00, 10"})
    void cases2k2oAWrongCompIdOrTimeIsRejectedAndLoggedOut(String field, int reason) {
        firm.buy("11=a " + field);

        expect("35=3 45=2 373=" + reason, "35=5");
        assertThat(firm.submitted).isEmpty();
        assertThat(firm.conversation().store.getNextTargetMsgSeqNum()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({
        "35=0|43=Y|HEAD, 371=122 373=1",
        "35=*|HEAD, 373=11",
        "HEAD35=1|112=lost|, 371=35 373=14",
        "HEAD112=lost|, 371=35 373=14",
        "35=1|HEADlost|112=lost|, 373=99",
        "35=1|lost|HEAD112=lost|, 373=99",
        "35=1|HEAD|112=lost|, 373=99",
        "35=1|HEAD0112=lost|, 373=99",
        "35=0|HEAD35=1|, 371=35 373=13",
        "35=0|HEAD34=9|, 371=34 373=13",
        "35=H|HEAD11=a|453=x|448=p|55=I1|54=1|, 373=99",
        "35=3|HEAD45=1|355=note|, 371=354 373=1",
        "35=3|HEAD45=1|355=note|354=4|, 371=354 373=1",
        "35=3|HEAD45=1|354=3|355=note|, 371=354 373=5",
        "35=3|HEAD45=1|354=-4|355=note|, 371=354 373=5",
        "35=3|HEAD45=1|354=5|355=note|58=a|, 371=354 373=5",
        "35=3|HEAD45=1|354=11|355=note|, 371=354 373=5",
        "35=0|HEAD212=1|213=<a/>|, 371=212 373=5",
        "35=0|HEAD93=1|89=signed|, 371=93 373=5",
        "35=0|HEAD4999=x|, 371=4999 373=0",
        "35=1|HEAD, 371=112 373=1",
        "35=0|HEAD55=I1|, 371=55 373=2",
        "35=0|HEAD112=|, 371=112 373=4",
        "35=H|HEAD11=a|55=I1|54=z|, 371=54 373=5",
        "35=2|HEAD7=x|16=0|, 371=7 373=6",
        "35=0|122=20271301-00:00:00|HEAD, 371=122 373=6",
        "35=0|34=2|49=FIRM|52=20270230-00:00:00|56=KESTREL|, 371=52 373=6",
        "35=0|HEAD112=a|112=b|, 371=112 373=13",
        "35=0|HEAD112=a|57=late|, 371=57 373=14",
        "35=H|HEAD11=a|453=1|448=p|452=1|447=D|55=I1|54=1|, 373=15",
        "35=H|HEAD11=a|453=2|448=p|55=I1|54=1|, 371=453 373=16"
    })
    void cases2g2q14AnInvalidMessageIsRejectedAndCounted(String body, String reject) {
        receive(framed(body.replace("HEAD", "34=2|49=FIRM|52=" + now(0) + "|56=KESTREL|"), ""));

        expect("35=3 45=2 " + reject);
        expectNext(3);
    }

    @Test
    void case2rAnUnsupportedTypeGetsABusinessMessageReject() {
        firm.send("AF", "584=m 585=7");

        expect("35=j 45=2 372=AF 380=3");
        expectNext(3);
    }

    @Test
    void cases8And20AResendRequestIsServedEvenAcrossAGap() {
        firm.send("AF", "584=m 585=7");
        expect("35=j 34=2");
        firm.send("0", "34=5");
        expect("35=2 34=3 7=3");
        firm.send("2", "34=6 7=1 16=0");

        expect("35=4 34=1 43=Y 123=Y 36=2", "35=j 34=2 43=Y", "35=4 34=3 43=Y 123=Y 36=4");
        firm.send("4", "34=3 123=Y 36=5");
        expectNext(7);
    }

    @Test
    void case10aAGapFillThatIsAheadIsAskedFor() {
        firm.send("4", "34=4 123=Y 36=9");

        expect("35=2 7=2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"123=Y 36=2", "123=Y 36=1", "36=1"})
    void cases10e11cTheSequenceIsNeverLowered(String fields) {
        firm.send("4", fields);

        expect("35=3 45=2 371=36 373=5");
        expectNext(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "1, 600", "501, 600"})
    void cases11a11bAResetCountsWhateverItsOwnNumber(int sequence, int next) {
        if (next > 2) {
            firm.send("0", "34=500");
            expect("35=2 7=2");
        }
        firm.send("4", "34=" + sequence + " 36=" + next);

        expectNext(next);
    }

    @Test
    void case13ALogoutIsAnswered() {
        firm.send("5", "");

        expect("35=5");
        expectEnded();
    }

    @Test
    void case18ARejectGoesBackToTheThirdParty() {
        firm.send("AF", "115=CLIENT 584=m 585=7");

        expect("35=j 128=CLIENT");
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

    static String now(int laterS) {
        return Timestamps.text(System.currentTimeMillis() + 1_000L * laterS);
    }

    static String framed(String body, String fault) {
        String start = "8=FIX.4.4|" + (fault.startsWith("9=") ? fault : "9=" + body.length()) + "|" + body;
        int sum = start.replace('|', '\u0001').chars().sum() & 0xFF;
        return start + (fault.startsWith("10=") ? fault : "10=%03d".formatted(sum)) + "|";
    }

    private void receive(String bytes) {
        FixFramerTest.cut(bytes, bytes.length())
                .forEach(text -> firm.conversation().receive(text.replace('|', '\u0001'), System.nanoTime()));
    }

    /** All that the gateway has sent since the last call: each message has at least these fields. */
    private void expect(String... messages) {
        List<Map<Integer, String>> sent = firm.read(ANY);
        assertThat(sent).hasSameSizeAs(messages);
        for (int i = 0; i < messages.length; i++) {
            assertThat(sent.get(i)).containsAllEntriesOf(Firm.fields(messages[i]));
        }
    }

    /** The session goes on, and takes this number as the firm's next. */
    private void expectNext(int sequence) {
        firm.nextSequence = sequence;
        firm.send("1", "112=next");
        expect("35=0 112=next");
        assertThat(firm.conversation().outbox.isDisconnected()).isFalse();
    }

    private void expectEnded() {
        assertThat(firm.conversation().outbox.isDisconnected()).isTrue();
    }
}
