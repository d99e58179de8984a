package io.kestrel.gateway.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Admissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortQuotaTest {
    private final PortQuota quota = new PortQuota(20, 10, new Admissions(1_000));
    private final List<String> ousted = new ArrayList<>();

    @Test
    void aFloodOustsOnlyItsOwnHostsOldestSockets() {
        PortQuota.Place slow = enter("trader", 0);
        PortQuota.Place first = enter("flood", 0);
        for (int socket = 1; socket < 1_000; socket++) {
            enter("flood", socket);
        }

        assertThat(ousted).hasSize(991).startsWith("flood 0", "flood 1").doesNotContain("trader 0");
        assertThat(slow.logOn(key(1))).isEmpty();
        assertThat(first.logOn(key(2))).isNotEmpty();
    }

    @Test
    void oneKeyCannotFillThePortAndAFullPortTakesAReconnect() {
        for (int socket = 0; socket < PortQuota.CONNECTIONS_PER_KEY; socket++) {
            assertThat(enter("host", socket).logOn(key(1))).isEmpty();
        }
        assertThat(enter("host", 0).logOn(key(1))).contains("16 connections");
        PortQuota.Place leaver = enter("host", 0);
        assertThat(leaver.logOn(key(2))).isEmpty();
        for (int account = 3; account <= 5; account++) {
            assertThat(enter("host", 0).logOn(key(account))).isEmpty();
        }
        assertThat(enter("host", 0).logOn(key(6))).contains("full");

        leaver.leave();
        assertThat(enter("host", 0).logOn(key(6))).isEmpty();
        assertThat(enter("host", 0).logOn(key(6))).isEmpty();
    }

    @Test
    void allPortsShareTheProcesssDescriptors() {
        Admissions process = new Admissions(100);
        PortQuota port = new PortQuota(1_000, 1_000, process);
        for (int account = 1; account < 100; account++) {
            assertThat(process.join(key(account))).isNull();
        }
        PortQuota.Place last = port.enter("host", () -> {});
        assertThat(last.logOn(key(100))).isEmpty();
        assertThat(port.enter("host", () -> {}).logOn(key(101))).contains("limit of 100");
        for (int socket = 0; socket < 100; socket++) {
            port.enter("flood", () -> ousted.add("flood"));
        }
        assertThat(ousted).hasSize(37);

        last.leave();
        assertThat(process.join(key(101))).isNull();
    }

    private PortQuota.Place enter(String host, int socket) {
        return quota.enter(host, () -> ousted.add(host + " " + socket));
    }

    private static Identity key(int account) {
        return new Identity(Scope.TRADE, Integer.toString(account), 1);
    }
}
