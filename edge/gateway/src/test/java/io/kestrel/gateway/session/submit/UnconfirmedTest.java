package io.kestrel.gateway.session.submit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnconfirmedTest {
    /** In the log another gateway's batch could follow the item, and would be shed in their place. */
    @Test
    void aNewLeaderGetsShedRequestsInOneBatchWithTheirItem() {
        Backlog backlog = new Backlog();
        for (int at = 0; at < 100; at++) {
            Submission.request(backlog.tail(), 1, new Request());
        }
        Writer batch = new Writer();
        backlog.shedTo(batch, Integer.MAX_VALUE);
        int runBytes = batch.length();
        Submission.lease(batch, 1);
        Unconfirmed unconfirmed = new Unconfirmed();
        unconfirmed.add(batch.view(), 0);
        List<Integer> sizes = new ArrayList<>();

        unconfirmed.forEachBatch(1, again -> sizes.add(again.capacity()));

        assertThat(sizes).containsExactly(runBytes, batch.length() - runBytes);
    }
}
