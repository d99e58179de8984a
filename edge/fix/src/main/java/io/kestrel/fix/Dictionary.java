package io.kestrel.fix;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.field.HopRefID;
import quickfix.field.NoHops;

/** QuickFIX/J's dictionary, for what is read outside its sessions. */
final class Dictionary {
    static final DataDictionary FIX44 = read();

    private static final BitSet DATA = tagsThat(FIX44::isDataField);
    private static final BitSet PLAIN_HEADER = tagsThat(
            tag -> FIX44.isHeaderField(tag) && !FIX44.isDataField(tag) && (tag < NoHops.FIELD || tag > HopRefID.FIELD));

    private Dictionary() {}

    static boolean isData(int tag) {
        return tag >= 0 && DATA.get(tag);
    }

    /** Whether it is in the header, and neither data nor in a group. */
    static boolean isPlainHeader(int tag) {
        return tag >= 0 && PLAIN_HEADER.get(tag);
    }

    /** Whether it is one of the user-defined fields that the venue reads. */
    static boolean isVenues(int tag) {
        return tag >= Logon.CANCEL_ON_DISCONNECT && tag <= OrderTerms.SELF_TRADE;
    }

    private static BitSet tagsThat(IntPredicate test) {
        BitSet tags = new BitSet();
        IntStream.of(FIX44.getOrderedFields()).filter(test).forEach(tags::set);
        return tags;
    }

    /** Reads it, which takes too long for a loop. */
    static void load() {}

    private static DataDictionary read() {
        try {
            DataDictionary dictionary = new DataDictionary("FIX44.xml");
            dictionary.setCheckUserDefinedFields(false);
            return dictionary;
        } catch (ConfigError e) {
            throw new IllegalStateException("QuickFIX/J has no dictionary of FIX 4.4", e);
        }
    }
}
