package io.kestrel.client;

import static io.kestrel.client.ScriptedGroup.block;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeMessage.Messages;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final ScriptedGroup group = new ScriptedGroup();
    private final NodeConnection connection =
            new NodeConnection(group, ScriptedGroup.MEMBERS.get(0), ScriptedGroup.KEY);

    @Test
    void aSlowReadLastsAsLongAsBlocksKeepComing() {
        var read = connection.read("s", 2, 6, SECOND, block -> {});

        listenMs(900);
        group.node("a").say(new Messages(1, block(2, 2)));
        listenMs(900);
        group.node("a").say(new Messages(1, block(4, 2)));

        assertThat(read).isCompletedWithValue(block(0, 6).last());
    }

    @Test
    void aTrimDuringAReadFailsIt() {
        var read = connection.read("s", 0, 6, SECOND, block -> {});

        group.node("a")
                .say(new Messages(1, block(0, 2)))
                .say(new NodeMessage.Unavailable(1, NodeMessage.Absence.TRIMMED, 4, 9));

        assertThatThrownBy(() -> Waiting.forResult(read)).isInstanceOf(RangeUnavailableException.class);
    }

    @Test
    void aFrozenNodeFailsTheRequestByItsDeadline() {
        var status = connection.status(SECOND);
        assertThat(group.node("a").heard()).containsExactly(new NodeMessage.GetStatus());

        listenMs(1_010);

        assertThatThrownBy(() -> Waiting.forResult(status)).hasMessage("a at a:1: no answer in 1000 ms");
        assertThat(connection.isClosed()).isTrue();
    }

    @Test
    void aRefusalOrAClosedLinkFailsTheRequestWithItsCause() {
        var refused = connection.control(NodeMessage.TakeSnapshot::new, SECOND);
        var lost = connection.control(NodeMessage.ForceAdmission::new, SECOND);

        group.node("a").say(new NodeMessage.Rejected(1, "needs an admin key")).die();

        assertThatThrownBy(() -> Waiting.forResult(refused)).hasMessageEndingWith("needs an admin key");
        assertThatThrownBy(() -> Waiting.forResult(lost)).hasMessageEndingWith("connection reset");
    }

    @Test
    void aClientThatStallsDoesNotBlameTheNode() {
        var snapshot = connection.control(NodeMessage.TakeSnapshot::new, SECOND);
        connection.poll(group.advanceMs(5_000));
        group.node("a").say(new NodeMessage.Reply(1, block(0, 0).messages()));

        assertThat(snapshot).isCompleted();
    }

    private void listenMs(int millis) {
        for (int waited = 0; waited < millis; waited += 10) {
            connection.poll(group.advanceMs(10));
        }
    }
}
