package io.kestrel.requests;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Says which copy seals a part, so that the others can take its files. Nothing but time is lost if they disagree. Any thread may ask. */
@FunctionalInterface
public interface SealingTurns {
    SealingTurns ALONE = part -> Optional.empty();

    /** A smaller part is sealed in less time than it takes to wait for it. */
    long LEAST_SHARED_MESSAGES = 1 << 17;

    /** Empty if it is this one. */
    Optional<RequestSource> sealerOf(Part part);

    /** For the copy that stands before {@code others.get(place)} in an order that all of them share. */
    static SealingTurns among(List<RequestSource> others, int place) {
        return part -> {
            int turn = new SplittableRandom(part.afterId()).nextInt(others.size() + 1);
            return turn == place || part.lastId() - part.afterId() < LEAST_SHARED_MESSAGES
                    ? Optional.empty()
                    : Optional.of(others.get(turn < place ? turn : turn - 1));
        };
    }
}
