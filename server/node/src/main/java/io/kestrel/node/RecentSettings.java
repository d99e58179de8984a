package io.kestrel.node;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Who last sent each setting, in bounded memory. One that has been forgotten counts as sent by another. */
final class RecentSettings {
    static final int KEPT = 1 << 16;

    /** Any sender that has not joined. */
    static final long STRANGER = 0;

    private record Sent(long sender, long at, long byAnotherAt) {}

    /** Oldest first. */
    private final Map<String, Sent> latest = new LinkedHashMap<>();

    /** Counts both joins and settings, so a sender's number also says when it joined. */
    private long now;

    private long forgottenThrough;

    /** Returns a new sender's number. */
    long join() {
        return ++now;
    }

    void add(String setting, long sender) {
        Sent sent = new Sent(sender, ++now, sentByAnotherAt(setting, sender));
        latest.remove(setting);
        latest.put(setting, sent);
        if (latest.size() > KEPT) {
            Iterator<Sent> oldest = latest.values().iterator();
            forgottenThrough = oldest.next().at;
            oldest.remove();
        }
    }

    /** Whether another may have sent this setting since the sender joined. */
    boolean isOvertaken(String setting, long sender) {
        return sentByAnotherAt(setting, sender) > sender;
    }

    private long sentByAnotherAt(String setting, long sender) {
        Sent sent = latest.get(setting);
        if (sent == null) {
            return forgottenThrough;
        }
        return sent.sender == sender ? sent.byAnotherAt : sent.at;
    }
}
