package io.kestrel.fix;

import quickfix.ConfigError;
import quickfix.DataDictionary;

/** QuickFIX/J's dictionary, for what is read outside its sessions. */
final class Dictionary {
    static final DataDictionary FIX44 = read();

    private Dictionary() {}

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
