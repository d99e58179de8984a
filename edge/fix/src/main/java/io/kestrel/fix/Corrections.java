package io.kestrel.fix;

import java.util.Optional;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.OrigSendingTime;
import quickfix.field.SendingTime;

/** Where the library would depart from FIX over a trader's message, it is given one that it treats as FIX asks. */
final class Corrections {
    private Corrections() {}

    static void apply(Message message) throws FieldNotFound {
        correctTime(message.getHeader(), SendingTime.FIELD);
        correctTime(message.getHeader(), OrigSendingTime.FIELD);
        // A gap fill that fills nothing must be rejected. The library would pass over it, and ask for its number again.
        String sequence = Integer.toString(message.getHeader().getInt(MsgSeqNum.FIELD));
        if (isReset(message, true) && message.getOptionalString(NewSeqNo.FIELD).equals(Optional.of(sequence))) {
            message.setInt(NewSeqNo.FIELD, 0);
        }
    }

    /** Whether it is a SequenceReset in this mode. */
    static boolean isReset(Message message, boolean gapFill) throws FieldNotFound {
        return message.getHeader().getString(MsgType.FIELD).equals(MsgType.SEQUENCE_RESET)
                && message.getOptionalString(GapFillFlag.FIELD).equals(Optional.of("Y")) == gapFill;
    }

    /** A leap second or a thirteenth month passes the library's check of the format, and then ends the connection without a word. */
    private static void correctTime(Message.Header header, int tag) {
        header.getOptionalString(tag).ifPresent(time -> {
            try {
                header.setString(tag, Timestamps.text(Timestamps.parse(tag, time)));
            } catch (FieldException noSuchTime) {
                header.setString(tag, "invalid");
            }
        });
    }
}
