package io.kestrel.client;

import static io.kestrel.client.ScriptedGroup.block;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeMessage.Absence;
import io.kestrel.protocol.NodeMessage.Credit;
import io.kestrel.protocol.NodeMessage.Messages;
import io.kestrel.protocol.NodeMessage.Subscribe;
import io.kestrel.protocol.NodeMessage.Unavailable;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SubscriptionTest implements Subscription.Sink {
    private final ScriptedGroup group = new ScriptedGroup();
    private final Subscription subscription = new Subscription(group, ScriptedGroup.MEMBERS, ScriptedGroup.KEY, "s");
    private final List<Long> ids = new ArrayList<>();
    private final List<KestrelException> failures = new ArrayList<>();

    @BeforeEach
    void connect() {
        subscription.poll(0);
        subscription.read(Chain.after(0), this);
    }

    @Override
    public void onBlock(Block block) {
        ids.add(block.last().id());
    }

    @Override
    public void onFailure(KestrelException cause) {
        failures.add(cause);
    }

    @Test
    void movesToANewLeaderAtOnceAndIgnoresTheOldOne() {
        var old = group.elect("a").say(new Messages(1, block(0, 3)));

        var next = group.elect("b");
        old.say(new Messages(1, block(3, 1)));

        assertThat(next.heard()).containsExactly(new Subscribe(2, "s", 3, Long.MAX_VALUE));
        next.say(new Messages(2, block(3, 2)));
        assertThat(ids).containsExactly(3L, 5L);
        assertThat(failures).isEmpty();
    }

    @Override
    public void onExcerpt(Excerpt excerpt) {
        ids.add(excerpt.last().id());
    }

    @Test
    void takesRelayedResultsOnlyOfItsOwnGeneration() {
        subscription.readFor(1, 2, Chain.after(0), this);
        var leader = group.elect("a");
        leader.heard();
        Block results = block(0, 3);
        Excerpt excerpt = new Excerpt(results.after(), results.last(), 0, 0, new Writer().view());

        leader.say(new NodeMessage.Relayed(1, 1, excerpt));
        subscription.poll(group.advanceMs(20));
        assertThat(ids).isEmpty();
        assertThat(leader.heard())
                .containsExactly(new NodeMessage.Unsubscribe(1), new NodeMessage.SubscribeFor(2, "s", 0, 1));

        leader.say(new NodeMessage.Relayed(2, 2, excerpt));
        assertThat(ids).containsExactly(3L);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRIMMED")
    void asksAgainForWhatMayStillCome(Absence absence) {
        var leader = group.elect("a");
        leader.heard();

        leader.say(new Unavailable(1, absence, 0, 0));
        subscription.poll(group.advanceMs(1));
        assertThat(leader.heard()).isEmpty();
        subscription.poll(group.advanceMs(20));

        assertThat(leader.heard()).containsExactly(new Subscribe(2, "s", 0, Long.MAX_VALUE));
        assertThat(failures).isEmpty();
    }

    @Test
    void endsAtATrimmedMessageAndNamesWhatIsHeld() {
        group.elect("a").say(new Unavailable(1, Absence.TRIMMED, 40, 90));

        assertThat(failures).singleElement().isInstanceOf(RangeUnavailableException.class);
        assertThat(failures.get(0)).hasMessageContaining("trimmed").hasMessageContaining("IDs 41 to 90");
        assertThat(group.elect("b").heard()).isEmpty();
    }

    @Test
    void endsAtAGap() {
        group.elect("a").say(new Messages(1, block(0, 3))).say(new Messages(1, block(4, 1)));

        assertThat(ids).containsExactly(3L);
        assertThat(failures.get(0)).hasMessageContaining("ID 5 arrived after ID 3");
    }

    @Test
    void endsWhenANewLeaderHasAnotherHistory() {
        group.elect("a").say(new Messages(1, block(0, 3)));

        group.elect("b")
                .say(new Messages(
                        2, Block.of(new Position(3, 99), 1, block(3, 1).messages())));

        assertThat(ids).containsExactly(3L);
        assertThat(failures.get(0)).hasMessageContaining("differs");
    }

    @Test
    void dropsTheLinkThatBringsADamagedBlock() {
        var leader = group.elect("a");
        var damaged = new Block(Position.START, new Position(1, 99), block(0, 1).messages());

        assertThatThrownBy(() -> leader.say(new Messages(1, damaged))).isInstanceOf(MalformedException.class);
        assertThat(ids).isEmpty();
    }

    @Test
    void failoversDoNotWidenTheWindowOfASlowReader() {
        int bytes = Subscribe.WINDOW_BYTES + 2;
        group.elect("a").say(new Messages(1, block(0, bytes / 2)));
        var next = group.elect("b");
        assertThat(next.heard()).isEmpty();

        subscription.credit(bytes - 1_000);
        subscription.poll(group.advanceMs(1));
        next.say(new Messages(2, block(bytes / 2, 500_000)));
        subscription.credit(601_000);

        assertThat(next.heard())
                .containsExactly(new Subscribe(2, "s", bytes / 2, Long.MAX_VALUE), new Credit(2, 600_000));
    }

    @Test
    void eachMessageOfABlockCarriesAPositionToResumeFrom() {
        List<Message> messages = Message.allOf(block(2, 3));

        assertThat(messages).extracting(Message::prevId).containsExactly(2L, 3L, 4L);
        assertThat(messages.get(1).position()).isEqualTo(block(0, 4).last());
        assertThat(messages.get(1).body().getByte(0)).isEqualTo((byte) 4);
    }
}
