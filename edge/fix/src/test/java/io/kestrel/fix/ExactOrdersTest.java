package io.kestrel.fix;

import static io.kestrel.fix.SessionCasesTest.framed;
import static io.kestrel.fix.SessionCasesTest.now;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.TimeInForce;
import io.kestrel.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway enters exactly the order that was sent, or none. An order of 999 lots is only ever quoted. */
class ExactOrdersTest {
    private static final String ANY = "012345A89jrB";
    private static final String PARTIES = "453=1|448=desk|447=D|452=1|";

    private final Firm firm = new Firm();

    @BeforeEach
    void logOn() throws Exception {
        firm.logOn("141=Y").read(ANY);
    }

    @AfterEach
    void close() {
        firm.close();
    }

    static IntStream seeds() {
        return IntStream.range(0, 300);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyBytesInADataFieldAndAnySplitGiveTheSameOrder(int seed) {
        var random = new SplittableRandom(seed);
        String data = anyData(random);
        String fields = random.nextBoolean()
                ? "354=" + data.length() + "|355=" + data + "|59=3|"
                : "59=3|93=" + data.length() + "|89=" + data + "|";

        receive(framed(order(2, 1, fields), "") + framed(order(3, 2, ""), ""), random.nextInt(1, 400));

        assertThat(firm.read(ANY)).noneMatch(sent -> "235".contains(requireNonNull(sent.get(35))));
        assertThat(lots()).containsExactly(1L, 2L);
        assertThat(firm.submitted.get(0).tif).isEqualTo(TimeInForce.IOC);
    }

    /** It is damaged at one place, and the firm then answers as an engine does. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noDamageLetsAQuotedOrderIn(int seed) {
        var random = new SplittableRandom(seed);
        String data = "x|10=000|" + quoted(2) + quoted(3) + "x";
        String body = order(
                2,
                1,
                List.of("354=#|355=@|", "5001=#|5002=@|", "5002=@|", "58=@|")
                        .get(seed % 4)
                        .replace("#", Integer.toString(data.length()))
                        .replace("@", data));
        String whole = framed(body, "");
        int at = random.nextInt(whole.length());
        String sent = switch (random.nextInt(5)) {
            case 0 -> whole;
            case 1 -> whole.substring(0, at) + whole.substring(at + 1);
            case 2 -> whole.substring(0, at) + "?" + whole.substring(at + 1);
            case 3 -> framed(body, "9=" + body.indexOf("10=000|"));
            default -> framed(body, "9=" + random.nextInt(2 * body.length()));
        };

        receive(sent + Firm.message("0", 3, "").repeat(12), random.nextInt(1, 400));
        firm.nextSequence = 4;
        for (Map<Integer, String> question : firm.read("1")) {
            firm.send("0", "112=" + question.get(112)).read(ANY);
        }

        assertThat(lots()).isSubsetOf(1L);
    }

    @ParameterizedTest
    @CsvSource({"354, 355, 9=40", "5001, 5002, 9=40", "354, 355, 9=900", "354, 355, 10=999", "3?4, 3?5, 9=40"})
    void aGarbledOrderIsAskedForOnceTheFirmHasAnsweredATestRequest(String length, String data, String fault)
            throws Exception {
        String fields = length + "=" + quoted(2).length() + "|" + data + "=" + quoted(2) + "|";
        for (int readBytes = 1; readBytes < 90; readBytes++) {
            logOn();
            receive(framed(order(2, 1, fields), fault) + framed(order(3, 2, ""), ""), readBytes);
            expectBothOrdersOnlyWhenResent();
        }
    }

    @Test
    void soIsAPlainOrderWithAWrongCheckSum() {
        receive(framed(order(2, 1, ""), "10=999") + framed(order(3, 2, ""), ""), 999);

        expectBothOrdersOnlyWhenResent();
    }

    @Test
    void theTestRequestComesAgainIfItsAnswerIsGarbled() {
        receive(framed(order(2, 1, ""), "10=999"), 999);
        String question = firm.read("1").get(0).get(112);

        receive(framed("35=0|" + header(3) + "112=" + question + "|", "10=999") + framed(order(4, 2, ""), ""), 999);

        expectBothOrdersOnlyWhenResent();
    }

    /** The engine has counted too few bytes, and the text has a trailer with the right sum at that place. */
    @Test
    void aDataFieldThatGoesOnBeyondItsMessageHidesWhatFollows() {
        String quote = quoted(3) + "x";
        int length = "x|10=000|".length() + quote.length();

        receive(framed(order(2, 1, "354=" + length + "|355=x|"), "") + quote + "|10=000|", 999);

        assertThat(firm.read(ANY)).map(sent -> sent.get(35)).startsWith("3", "1");
        assertThat(lots()).isEmpty();
    }

    @Test
    void aNumberInTheVenuesOwnFieldIsNoLength() {
        String logon = framed("35=A|" + header(1) + "98=0|108=30|8014=9|8013=Y|554=key|", "");
        long nowMs = System.currentTimeMillis();

        assertThat(Logon.check(logon.replace('|', Fields.END), nowMs, nowMs).key())
                .isEqualTo("key");
    }

    private void expectBothOrdersOnlyWhenResent() {
        List<Map<Integer, String>> asked = firm.read(ANY);
        assertThat(asked).isNotEmpty().allSatisfy(sent -> assertThat(sent).containsEntry(35, "1"));

        firm.send("0", "34=5 112=garbled-guess");
        assertThat(firm.read(ANY)).isEmpty();
        firm.send("0", "34=6 112=" + asked.get(0).get(112));
        assertThat(firm.read(ANY))
                .singleElement()
                .satisfies(sent -> assertThat(sent).containsAllEntriesOf(Firm.fields("35=2 7=2 16=0")));
        assertThat(lots()).isEmpty();

        receive(framed(order(2, 1, ""), "") + framed(order(3, 2, ""), ""), 7);
        firm.read(ANY);
        assertThat(lots()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x|59=3", "x|8017=2", "x|10=000|QUOTE", "x|"})
    void aUserDefinedDataFieldWithASeparatorIsRejectedHoweverItIsSplit(String pattern) throws Exception {
        String data = pattern.replace("QUOTE", quoted(2));
        String sent = framed(order(2, 1, "5001=" + data.length() + "|5002=" + data + "|"), "");
        for (int readBytes : new int[] {1, 5, sent.length() - 4, sent.length()}) {
            logOn();
            receive(sent, readBytes);

            assertThat(firm.read(ANY))
                    .singleElement()
                    .satisfies(reject -> assertThat(reject).containsAllEntriesOf(Firm.fields("35=3 45=2 371=5002")));
            assertThat(lots()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"5001=2|5002=ab|", "5001=9|5002=ab|5003=c|", "5001=4000|5002=ab|", "5001=4|5002=ab|59=1|"})
    void otherUserDefinedFieldsAreIgnored(String fields) {
        receive(framed(order(2, 1, fields), ""), 3);
        firm.read(ANY);

        assertThat(lots()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void aWrongLengthNeverSwallowsTheTimeInForce(int length) {
        receive(framed(order(2, 1, "354=" + length + "|355=note|59=3|"), ""), 999);

        assertThat(firm.read("3")).hasSize(1);
        assertThat(lots()).isEmpty();
    }

    @Test
    void theSelfTradeRuleCountsBehindAGroup() {
        receive(
                framed(order(2, 1, "8017=2|"), "")
                        + framed(order(3, 2, PARTIES + "8017=2|"), "")
                        + framed(order(4, 3, PARTIES), "")
                        + framed(order(5, 4, PARTIES + "8017=9|"), "")
                        + framed(order(6, 5, "8017=2|" + PARTIES + "8017=3|"), ""),
                999);
        firm.read(ANY);

        assertThat(lots()).containsExactly(1L, 2L, 3L);
        assertThat(firm.submitted.get(1).options)
                .isEqualTo(firm.submitted.get(0).options)
                .isNotEqualTo(firm.submitted.get(2).options);
    }

    @Test
    void aStopForTheDayIsRejectedAsADayLimitOrderIs() {
        firm.send("D", "11=a 55=I1 54=2 40=3 99=90 38=1 59=0").read(ANY);

        KnownBug.expectFailure(
                "public-15", "Expecting empty", () -> assertThat(lots()).isEmpty());
    }

    @Test
    void anExecutionReportGoesBackToTheThirdParty() {
        Map<Integer, String> report = firm.buy("11=a 115=CLIENT 59=0").read("8").get(0);

        KnownBug.expectFailure("public-6", "128", () -> assertThat(report).containsEntry(128, "CLIENT"));
    }

    @Test
    void aLogonsFlagsAreNotReadFromItsRawData() {
        String data = "x|141=Y|8013=Y|554=other";
        String logon =
                framed("35=A|" + header(1) + "98=0|108=30|95=" + data.length() + "|96=" + data + "|554=key|", "");
        long nowMs = System.currentTimeMillis();

        Logon checked = Logon.check(logon.replace('|', Fields.END), nowMs, nowMs);

        assertThat(checked.resets()).isFalse();
        assertThat(checked.asks(Logon.CANCEL_ON_DISCONNECT)).isFalse();
        assertThat(checked.key()).isEqualTo("key");
    }

    private static String anyData(SplittableRandom random) {
        List<String> pieces = List.of("|", "=", "10=000|", "|59=1|", "|55=I2|", "8=FIX.4.4|9=", "354=", "7", quoted(2));
        StringBuilder data = new StringBuilder();
        for (int left = random.nextInt(1, 12); left > 0; left--) {
            data.append(
                    random.nextInt(4) == 0
                            ? Character.toString(random.nextInt(256))
                            : pieces.get(random.nextInt(pieces.size())));
        }
        return data.toString();
    }

    private static String quoted(int sequence) {
        return framed(order(sequence, 999, ""), "");
    }

    private static String order(int sequence, int lots, String fields) {
        return "35=D|" + header(sequence) + "11=o" + sequence + "|55=I1|54=1|40=2|44=1|38=" + lots + "|60=" + now(0)
                + "|" + fields;
    }

    private static String header(int sequence) {
        return "34=" + sequence + "|49=FIRM|52=" + now(0) + "|56=KESTREL|";
    }

    private void receive(String bytes, int readBytes) {
        for (String text : FixFramerTest.cut(bytes, readBytes)) {
            if (!firm.conversation().outbox.isDisconnected()) {
                firm.conversation().receive(text.replace('|', Fields.END), System.nanoTime());
            }
        }
    }

    private List<Long> lots() {
        return firm.submitted.stream().map(request -> request.quantity).toList();
    }
}
