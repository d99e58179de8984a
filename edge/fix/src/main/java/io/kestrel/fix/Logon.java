package io.kestrel.fix;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Request;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.Session;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.Password;
import quickfix.field.PossDupFlag;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.TestMessageIndicator;

/**
 * A Logon that has nothing wrong in itself. The library resets the sequence numbers before it verifies one, and by then the account's
 * older connection has been ousted. So all that needs no stored session is checked here first.
 */
final class Logon {
    /** A user-defined field that asks for cancel-on-disconnect with {@code Y}. */
    static final int CANCEL_ON_DISCONNECT = 8013;

    /** Another, with the milliseconds that an order may take to reach its book, or 0 for any time. */
    static final int DEADLINE_MS = 8014;

    /** With a watch key: the number of the last report that the drop copy has had. */
    static final int LAST_REPORT = 8015;

    /** {@code Y} asks for the changes of the venue's and the instruments' states. */
    static final int MARKETS = 8016;

    /** The library counts whole seconds. */
    private static final long TOO_FAR_MS = TimeUnit.SECONDS.toMillis(Session.DEFAULT_MAX_LATENCY + 1);

    private final String text;

    private Logon(String text) {
        this.text = text;
    }

    /** Whether a Logout can be addressed to the sender of this message. */
    static boolean hasCompIds(String text) {
        String id = "[ -~]{1," + OrderEntry.MAX_ID_CHARS + "}";
        return Fields.first(text, SenderCompID.FIELD).matches(id)
                && Fields.first(text, TargetCompID.FIELD).matches(id);
    }

    /** It came between the two Unix times. Throws {@link MalformedException} with the cause of its refusal. */
    static Logon check(String text, long earliestMs, long latestMs) {
        Logon logon = new Logon(text);
        require(hasCompIds(text), "SenderCompID and TargetCompID need 1 to 64 printable characters");
        require(text.startsWith(FixFramer.BEGIN_STRING), Engine.WRONG_VERSION);
        require(logon.field(MsgType.FIELD).equals(MsgType.LOGON), "the first message must be a Logon");
        require(logon.field(HeartBtInt.FIELD).matches("0*[1-9][0-9]{0,2}"), "HeartBtInt must be from 1 to 300");
        require(
                logon.field(DEADLINE_MS).matches("[0-9]{0,9}"),
                "field " + DEADLINE_MS + " must be from 0 to 999999999 ms");
        require(logon.field(LAST_REPORT).matches("[0-9]{0,18}"), "field " + LAST_REPORT + " must be a report's number");
        require(
                !logon.asks(TestMessageIndicator.FIELD),
                "TestMessageIndicator is Y, but this is a production session, whose orders trade");
        require(logon.field(EncryptMethod.FIELD).matches("0+"), "EncryptMethod must be 0; TLS encrypts the connection");
        require(!logon.asks(PossDupFlag.FIELD), "a Logon is never resent, so it has no PossDupFlag");
        require(Parser.hasChecksum(text), "the Logon is garbled");
        try {
            Message message = Parser.parse(text);
            Dictionary.FIX44.validate(message);
            require(
                    !logon.resets() || message.getHeader().getInt(MsgSeqNum.FIELD) == 1,
                    "with ResetSeqNumFlag, MsgSeqNum must be 1");
            require(
                    !logon.resets()
                            || !message.isSetField(NextExpectedMsgSeqNum.FIELD)
                            || message.getInt(NextExpectedMsgSeqNum.FIELD) <= 1,
                    "with ResetSeqNumFlag, NextExpectedMsgSeqNum must be 1");
            long sentMs = Timestamps.parse(SendingTime.FIELD, logon.field(SendingTime.FIELD));
            require(
                    sentMs > earliestMs - TOO_FAR_MS && sentMs < latestMs + TOO_FAR_MS,
                    "SendingTime is over " + Session.DEFAULT_MAX_LATENCY + " s from the gateway's time, "
                            + Timestamps.text(latestMs));
        } catch (FieldException | FieldNotFound | IncorrectDataFormat | IncorrectTagValue e) {
            throw new MalformedException("the Logon is invalid: " + e.getMessage());
        }
        return logon;
    }

    String text() {
        return text;
    }

    String key() {
        return field(Password.FIELD);
    }

    boolean asks(int flag) {
        return field(flag).equals("Y");
    }

    boolean resets() {
        return asks(ResetSeqNumFlag.FIELD);
    }

    int heartbeatMs() {
        return 1_000 * Integer.parseInt(field(HeartBtInt.FIELD));
    }

    long deadlineMs() {
        return number(DEADLINE_MS).orElse(Request.DEFAULT_DEADLINE_MS);
    }

    OptionalLong lastReport() {
        return number(LAST_REPORT);
    }

    private OptionalLong number(int tag) {
        String digits = field(tag);
        return digits.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(digits));
    }

    private String field(int tag) {
        return Fields.first(text, tag);
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new MalformedException(rule);
        }
    }
}
