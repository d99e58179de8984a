package io.kestrel.protocol;

import io.kestrel.platform.MalformedException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which of the earlier trades and changes, of every group, still count after a restore that lost data or a promotion. It is decided
 * once, and written into the opening with which {@code changes-1} begins the new generation: one line for each range, right after
 * {@link Change.OpeningStarted}. So whoever has that opening also has its cutoff.
 */
public record Cutoff(List<Range> ranges) {
    public static final String STREAM = Streams.changes(1);

    /** What is known of a range. */
    public enum Kind {
        /** Rows may exist. Statements leave them out, whichever ledger has them. */
        UNKNOWN,
        /** The IDs are proved never to have been used. */
        EMPTY,
        /** The new generation's balances include none of it. It may overlap the other kinds. */
        UNDONE
    }

    /** The IDs after one, through another. None is beyond the start of the cutoff's own generation. */
    public record Range(String stream, long afterId, long lastId, Kind kind) {
        private static final Pattern LINE =
                Pattern.compile("cutoff: (\\S+) is (unknown|empty|undone) after (\\d{1,18}) through (\\d{1,18})");

        public static Range parse(Change.Event event) {
            Matcher line = LINE.matcher(event instanceof Change.Operated operated ? operated.action() : "");
            if (!line.matches()) {
                throw new MalformedException("not a line of a cutoff: " + event);
            }
            return new Range(
                    line.group(1),
                    Long.parseLong(line.group(3)),
                    Long.parseLong(line.group(4)),
                    Kind.valueOf(line.group(2).toUpperCase(Locale.ROOT)));
        }

        /** Text, because every reader of the stream knows that event, and passes over it when it adds up balances. */
        public Change.Operated line() {
            String what = kind.name().toLowerCase(Locale.ROOT);
            return new Change.Operated(
                    "oms", "cutoff: " + stream + " is " + what + " after " + afterId + " through " + lastId);
        }

        public boolean contains(String ofStream, long id) {
            return stream.equals(ofStream) && afterId < id && id <= lastId;
        }
    }
}
