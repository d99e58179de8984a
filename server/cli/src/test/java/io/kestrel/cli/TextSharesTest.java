package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A gateway with the least heap, beside traders who take all they can. */
class TextSharesTest extends SharedVenue {
    private NodeConfig gateway;

    @BeforeAll
    void shrinkHeaps() throws IOException {
        Path file = Cluster.fileIn(venue.processes.dir());
        Files.writeString(file, Files.readString(file).replaceAll("heap_mib = [0-9]+", "heap_mib = 128"));
        venue.processes.ok("stop gateway-1");
        venue.processes.ok("up");
        gateway = venue.cluster.config().node("gateway-1");
    }

    @Test
    void idleSocketsLockOutNeitherPort() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try {
            for (int i = 0; i < 4_200; i++) {
                idle.add(new Socket(gateway.address().host(), gateway.ports().webSocket()));
            }
            for (int i = 0; i < 600; i++) {
                idle.add(new Socket(gateway.address().host(), gateway.ports().fix()));
            }
            for (int account = 1; account <= 4; account++) {
                PhiladelphiaInitiator.afresh(venue.cluster, account, "").close();
            }
            logOn(5, 1, "").close();
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void theLargestHoldersOfOpenOrdersAreRefusedAndCanStillCancel() throws Exception {
        try (var large = PhiladelphiaInitiator.afresh(venue.cluster, 6, "");
                var small = PhiladelphiaInitiator.afresh(venue.cluster, 7, "")) {
            int sent = 0;
            for (boolean refused = false; !refused; ) {
                for (int i = 0; i < 500; i++) {
                    large.send("D", "55=I1 54=1 40=2 44=1 38=1 11=" + ++sent);
                }
                for (int i = 0; i < 500; i++) {
                    refused |= "3".equals(large.expect("35=8").get(103));
                }
            }
            assertThat(sent).isBetween(5_000, 20_000);

            small.send("D", "55=I1 54=1 40=2 44=1 38=1 11=a");
            small.expect("150=0");
            large.send("F", "55=I1 54=1 11=one 41=1");
            large.expect("150=4 11=one");
            large.send("q", "11=all 530=7");
            venue.awaitNoOrders(6);
        }
    }

    @Test
    void sessionsGiveUpHistoryRatherThanFillTheirGroupsNotes() throws Exception {
        long usedBytes = notesUsed();
        // About half of what these sessions would keep.
        venue.processes.ok("capacity --table note_bytes --rows " + (usedBytes + 400_000));
        try {
            for (int account = 8; account <= 20; account++) {
                try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, account, "")) {
                    for (int order = 0; order < 400; order += 20) {
                        for (int i = order; i < order + 20; i++) {
                            fix.send("D", "55=I2 54=1 40=2 44=1 38=1 59=3 11=" + i);
                        }
                        for (int i = 0; i < 40; i++) {
                            assertThat(fix.expect("35=8").get(150)).isIn("0", "4");
                        }
                    }
                    fix.send("D", "55=I2 54=1 40=2 44=1 38=1 11=" + 350);
                    fix.expect("150=8 103=6");
                    fix.send("5", "");
                    fix.expect("35=5");
                }
            }
        } finally {
            venue.processes.ok("capacity --table note_bytes --rows 0");
        }
    }

    @Test
    void fullNotesRefuseOrdersButEndNoSessionAndRefuseNoCancel() throws Exception {
        List<PhiladelphiaInitiator> sessions = new ArrayList<>();
        try {
            for (int account : addAccounts(101, 120)) {
                sessions.add(PhiladelphiaInitiator.afresh(venue.cluster, account, ""));
            }
            venue.processes.ok("capacity --table note_bytes --rows " + (notesUsed() + 150_000));
            int accepted = 0;
            for (int round = 0; round < 15; round++) {
                for (var fix : sessions) {
                    for (int i = 0; i < 4; i++) {
                        fix.send("D", "55=I4 54=1 40=2 44=1 38=1 11=" + round + "-" + i);
                    }
                }
                for (var fix : sessions) {
                    for (int i = 0; i < 4; i++) {
                        accepted += "0".equals(fix.expect("35=8").get(150)) ? 1 : 0;
                    }
                }
            }
            // An open order's note takes over 150 bytes.
            assertThat(accepted).isBetween(80, 1_000);
            for (var fix : sessions) {
                fix.send("F", "55=I4 54=1 11=stop 41=0-0");
                fix.expect("150=4 11=stop");
            }
        } finally {
            venue.processes.ok("capacity --table note_bytes --rows 0");
            for (var fix : sessions) {
                fix.close();
            }
        }
    }

    @Test
    void aCrowdThatSendsAllItsOrdersAtOnceIsAnswered() throws Exception {
        int orders = 2_000;
        byte[] burst = BurstSocket.frames(IntStream.rangeClosed(1, orders)
                .mapToObj(
                        "{'type':'new','request':%d,'symbol':'I1','side':'buy','price':'1','quantity':'1'}"::formatted)
                .toList());
        List<BurstSocket> crowd = new ArrayList<>();
        try {
            for (int account : addAccounts(201, 400)) {
                BurstSocket trader = new BurstSocket(gateway);
                crowd.add(trader);
                String key = Keys.format(venue.cluster.tradeKey(account));
                trader.send(BurstSocket.frames(List.of("{'type':'logon','heartbeat_ms':300000,'key':'" + key + "'}")));
                assertThat(trader.next()).contains("logged_on");
            }
            for (BurstSocket trader : crowd) {
                trader.send(burst);
            }
            for (int order = 0; order < orders; order++) {
                for (BurstSocket trader : crowd) {
                    assertThat(trader.next()).contains("accepted");
                }
            }
        } finally {
            for (BurstSocket trader : crowd) {
                trader.close();
            }
        }
    }

    @Test
    void theLargestSubscriberIsRefusedFirst() throws Exception {
        int instruments = 6_000;
        venue.cluster
                .venue()
                .holderOf(1)
                .change(new OmsChange.ListInstruments(IntStream.rangeClosed(1, instruments)
                        .mapToObj(i -> new Instrument(1_000 + i, "S" + i, "1", "1", 1))
                        .toList()));
        List<JsonTrader> subscribers = new ArrayList<>();
        try {
            for (boolean refused = false; !refused; ) {
                JsonTrader json = logOn(subscribers.size() + 1, 1, "");
                subscribers.add(json);
                for (int i = 1; i <= instruments; i++) {
                    json.send("{'type':'subscribe','symbol':'S" + i + "'}");
                }
                for (int i = 0; i < instruments; i++) {
                    refused |= json.expect("{}").path("detail").asText().contains("no room");
                }
            }
            try (JsonTrader small = logOn(20, 1, "")) {
                small.send("{'type':'subscribe','symbol':'I3'}").expect("{'type':'book_snapshot'}");
            }
        } finally {
            subscribers.forEach(JsonTrader::close);
        }
    }

    private List<Integer> addAccounts(int first, int last) {
        List<Integer> accounts = IntStream.rangeClosed(first, last).boxed().toList();
        var group = venue.cluster.venue().holderOf(1);
        group.change(new OmsChange.AddAccounts(new AccountRange(first, last, 1)));
        group.change(new OmsChange.Transfer(
                "funds-" + first,
                accounts.stream()
                        .map(account -> new OmsChange.Movement(account, 0, AccessCluster.FUNDS))
                        .toList()));
        return accounts;
    }

    private long notesUsed() {
        return venue.processes.ok("capacity").stream()
                .filter(row -> row.contains("note_bytes"))
                .mapToLong(row -> Long.parseLong(row.split(",", -1)[2]))
                .sum();
    }
}
