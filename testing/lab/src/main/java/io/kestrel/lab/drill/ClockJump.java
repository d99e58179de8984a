package io.kestrel.lab.drill;

import io.kestrel.operations.Maintenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;

/** The wall clocks of a group's members jump years apart, under a leader and before elections. */
final class ClockJump implements Drill {
    static final Path LIBRARY = Path.of(System.getenv()
            .getOrDefault(
                    "KESTREL_FAKETIME",
                    "/usr/lib/" + System.getProperty("os.arch").replace("amd64", "x86_64")
                            + "-linux-gnu/faketime/libfaketimeMT.so.1"));

    private static final int JUMP_DAYS = 3_650;

    private final String group;

    ClockJump(String group) {
        this.group = group;
    }

    @Override
    public void equip(Rig rig) throws IOException {
        for (String node : rig.look.members(group)) {
            setClock(rig, node, 0);
            rig.setEnvironment(
                    node,
                    Map.of(
                            "LD_PRELOAD", LIBRARY.toString(),
                            "FAKETIME_TIMESTAMP_FILE", clockFile(rig, node).toString(),
                            "FAKETIME_CACHE_DURATION", "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                            "FAKETIME_DISABLE_SHM", "1"));
        }
    }

    @Override
    public void play(Rig rig) throws IOException {
        for (int days : new int[] {JUMP_DAYS, -JUMP_DAYS}) {
            String leader = rig.look.leader(group);
            long term = rig.look.status(leader).term();
            jump(rig, leader, days);
            for (String peer : rig.look.peersOf(leader)) {
                jump(rig, peer, -days);
            }
            rig.look.awaitTrading();
            rig.evidence.require(rig.look.status(leader).term() == term, "%s kept its term through the jumps", leader);
            rig.failOver(group);
            rig.look.awaitTrading();
        }
    }

    /** A snapshot makes the node write a line in its log, which shows the date that it sees. */
    private static void jump(Rig rig, String node, int days) throws IOException {
        rig.scene().note("set the clock of " + node + " to " + days + " days from now");
        Lookout.LogTail log = rig.look.log(node);
        setClock(rig, node, days);
        rig.evidence.add(
                "%s logs at %s",
                node,
                rig.look
                        .find(node + " to see the new date", () -> {
                            new Maintenance(rig.cluster, progress -> {}).snapshot(node);
                            return log.find(LocalDate.now(ZoneOffset.UTC).plusDays(days) + "T");
                        })
                        .substring(0, "yyyy-mm-dd".length()));
    }

    private static void setClock(Rig rig, String node, int days) throws IOException {
        Path next = Files.writeString(rig.folder().resolve("next.clock"), String.format(Locale.ROOT, "%+dd%n", days));
        Files.move(next, clockFile(rig, node), StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path clockFile(Rig rig, String node) {
        return rig.folder().resolve(node + ".clock");
    }
}
