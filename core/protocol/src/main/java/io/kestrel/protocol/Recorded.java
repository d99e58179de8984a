package io.kestrel.protocol;

/**
 * The messages of a requests stream, which are told by their first byte. The frequent ones have no record here.
 *
 * <p>The stream is cut into <em>parts</em>, each of which can be understood alone. A <em>life</em> lasts until a restore or a forced
 * admission, after which IDs jump or are used again. A <em>census</em> states every open order, a few at a time, among the other messages.
 */
public sealed interface Recorded {
    Codec<Recorded> CODEC = Codec.of(Recorded.class);

    /** Whether an order named a quantity, or is a market buy by cash alone. */
    enum SizedBy {
        LOTS,
        CASH
    }

    /**
     * The time of the requests that follow, and then the tick that their deadlines go by, if that differs.
     *
     * <p>A lower first byte is a request's {@link Outcome}. The key follows: twice its serial, or for a broker's one more and its first and last account. Then come the matching group and the {@link #PLACES place} that the
     * request was sent to or else two zeros, and then the {@link Request} as it came. A shared account's is followed by the two halves of its ID.
     * Under the seventh rules, a market buy with as many lots as cash is followed by those, which may be zeros, and then by its {@link SizedBy}.
     */
    int TIME = 128;

    /** A matching group, the place of the first request that it has committed, their count, the first sequence, and matching's time. */
    int RECEIPT = 129;

    /** An {@link OrderEvent} follows. */
    int EVENT = 130;

    int CUT = 131;

    /** A request's place among all that were sent to its matching group is given modulo this. Fewer can wait. */
    int PLACES = 1 << 28;

    /**
     * Begins a part.
     *
     * @param before where the part before it ends. If that is in another life, the group's state goes on from there. Its life is zero at
     *     the start of the record
     * @param founding the group has had no request before
     * @param ledMs the time of the last {@link Led} before it
     * @param matchedMs the latest of the matching groups' times, by the last receipt or result of each. It is zero if that is unknown
     * @param dateSet whether an operator has just set the date, so that all earlier rows came before this time, whatever their own
     */
    @Tag(CUT)
    record Cut(
            long life,
            long timeMs,
            Point before,
            boolean founding,
            long ledMs,
            @Since(6) long matchedMs,
            @Since(8) boolean dateSet)
            implements Recorded {}

    /** A leader's first entry. Two logs that have reached the same ID since the same one of these have the same messages. */
    @Tag(133)
    record Led(long afterId, long timeMs) implements Recorded {}

    /**
     * The messages after {@code afterId}, up to this one, give the state of every order that is open in a matching group.
     *
     * @param matchedMs the time of that group's last receipt or result, or zero
     */
    @Tag(132)
    record Counted(
            int matchingGroup,
            long afterId,
            long timeMs,
            @Since(6) long matchedMs) implements Recorded {}

    /** A place in the record, just after a message. {@code life} is as in {@link Epoch#life}. */
    record Point(long life, long id) implements Comparable<Point> {
        public static final Point START = new Point(0, 0);

        @Override
        public int compareTo(Point other) {
            return life != other.life ? Long.compare(life, other.life) : Long.compare(id, other.id);
        }

        public boolean isBefore(Point other) {
            return compareTo(other) < 0;
        }
    }
}
