package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TraderLoopTest {
    private static final List<Address> GATEWAYS = List.of(new Address("a", 1), new Address("b", 1));

    private final ScriptedGroup world = new ScriptedGroup();
    private final TraderLoop loop = new TraderLoop(world);

    @Test
    void aSilentHandshakeIsLeftAfterThreeHeartbeatsAndLaterRoundsWaitLonger() {
        Key key = new Key(new Identity(Scope.TRADE, "1", 1), "secret");
        loop.open(GATEWAYS, key, TraderOptions.DEFAULT, new TraderListener() {});
        List<Long> dialledS = new ArrayList<>();
        for (int step = 0; step < 1_300; step++) {
            world.dialled().forEach(link -> dialledS.add(world.nanoTime() / 1_000_000_000));
            loop.poll(world.advanceMs(10));
        }
        assertThat(dialledS).containsExactly(0L, 3L, 6L, 12L);
    }

    @Test
    void lostSessionsAreDialledOneACycleAndMoreWhenCyclesAreSlow() {
        for (int account = 1; account <= 100; account++) {
            Key key = new Key(new Identity(Scope.TRADE, Integer.toString(account), 1), "secret");
            loop.open(GATEWAYS, key, TraderOptions.DEFAULT, new TraderListener() {});
        }
        world.dialled().forEach(ScriptedGroup.Node::die);

        for (int cycle = 0; cycle < 10; cycle++) {
            assertThat(loop.poll(world.nanoTime())).isTrue();
            assertThat(world.dialled()).hasSize(1);
        }
        assertThat(loop.poll(world.advanceMs(50))).isFalse();
        assertThat(world.dialled()).hasSize(90);
    }
}
