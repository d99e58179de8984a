package io.kestrel.protocol.machine;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import java.util.List;

/** What a matching group's leader puts into its own log, and one query. No caller may send another. */
public sealed interface MatchingCall {
    Codec<MatchingCall> CODEC = Codec.of(MatchingCall.class);

    /** The leader has heard nothing from these order-management groups since it last looked. No other is silent. */
    @Tag(122)
    record Silence(List<Integer> omsGroups, long forMs) implements MatchingCall {
        /** After this much silence, a group's cancel-on-disconnect orders are pulled. */
        public static final long LIMIT_MS = 15_000;
    }

    /** This order-management group has called the leader, although its orders stream is empty. */
    @Tag(123)
    record Meet(int omsGroup) implements MatchingCall {}

    /** Brings the log's time to a group without orders coming in, so that those with an expiry end. In a dispute, {@code latestDateMs} ends them too. */
    @Tag(124)
    record Expire(@Since(7) long latestDateMs) implements MatchingCall {}

    /** An operator's query before a forced admission. It is answered with a {@link LostExchange.Verdict}. */
    @Tag(125)
    record CanDoWithout(LostExchange.Span span) implements MatchingCall {}

    /** This order-management group takes the log's time for later than it is, or else for earlier. Only a leader of 0.6.0 logs it. */
    @Tag(126)
    record TellTime(int omsGroup, boolean overestimated) implements MatchingCall {}

    /** These order-management groups, and no others, are short of room. It is for the next leader. Only under the sixth rules. */
    @Tag(127)
    record ShortOfRoom(List<Integer> omsGroups) implements MatchingCall {}
}
