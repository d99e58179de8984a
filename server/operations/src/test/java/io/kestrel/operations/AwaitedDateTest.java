package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.OmsClient;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AwaitedDateTest {
    private static final long DATE_MS = 1_800_000_000_000L;

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final EventLoop loop = EventLoop.server("oms", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
    private final Connections connections =
            new Connections(keys.issue(new Identity(Scope.READ, "reader", 1)), Tls.NONE);

    @AfterEach
    void close() {
        connections.close();
        loop.close();
    }

    @Test
    void aTimeMustBeBeforeTheGroupsDate() throws IOException {
        OmsClient group = groupUnder(8);

        RecordedRequests.awaitDate(group, DATE_MS - 1);
        assertThatThrownBy(() -> RecordedRequests.awaitDate(group, DATE_MS)).hasMessageContaining("is not yet past");
    }

    @Test
    void anUnfinishedUpgradeRefusesNoPastTime() throws IOException {
        OmsClient group = groupUnder(7);

        assertThatThrownBy(group::date).hasMessageContaining("version 8");
        RecordedRequests.awaitDate(group, DATE_MS - 1);
    }

    private OmsClient groupUnder(int rules) throws IOException {
        var machine = new OmsMachine(1, stream -> new DiscardedOutput());
        machine.startRules(rules, 1);
        return connections.oms(new FakeLeader(
                        "oms-1",
                        loop,
                        call -> call.query()
                                ? Writer.copyOf(machine.onQuery(call.body()))
                                : OmsReply.CODEC.encode(new OmsReply.Date(DATE_MS, "")))
                .members);
    }
}
