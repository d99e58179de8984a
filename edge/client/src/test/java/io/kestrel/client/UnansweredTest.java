package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class UnansweredTest {
    @Test
    void requestsThatWaitLongAreKeptAmongManyThatDoNot() {
        SplittableRandom random = new SplittableRandom(1);
        Unanswered unanswered = new Unanswered();
        unanswered.startAt(7);
        TreeSet<Long> waiting = new TreeSet<>();
        Request request = new Request();
        for (int i = 0; i < 100_000; i++) {
            request.price = unanswered.next();
            long number = unanswered.add(request, 0);
            waiting.add(number);
            if (random.nextInt(100) > 0) {
                long answered = random.nextInt(300) == 0 ? waiting.first() : number;
                assertThat(unanswered.remove(answered)).isEqualTo(waiting.remove(answered));
                assertThat(unanswered.remove(answered)).isFalse();
            }
        }

        List<Long> prices = new ArrayList<>();
        for (long at = unanswered.firstFrom(0); at < unanswered.next(); at = unanswered.firstFrom(at + 1)) {
            prices.add(unanswered.get(at, request).price);
        }
        assertThat(prices).isEqualTo(List.copyOf(waiting)).hasSize(unanswered.count());
        assertThat(unanswered.oldest()).isEqualTo(waiting.first());
    }
}
