package io.kestrel.cli;

import java.nio.file.Path;
import java.util.List;

/** Small generated tapes for the four instruments and twenty accounts of a {@link TestCluster}. */
final class Tapes {
    private Tapes() {}

    /** Returns the command that plays the tape. */
    static String load(Path folder, int rate, int seconds) {
        Path tape = folder.resolve("tape-" + rate + "-" + seconds + ".csv");
        Run.kestrel(List.of(
                        "tape",
                        "--rate=" + rate,
                        "--seconds=" + seconds,
                        "--instruments=4",
                        "--accounts=20",
                        "--out=" + tape))
                .lines();
        return "load --tape " + tape + " --quote 1000000000000 --base 1000000000";
    }
}
