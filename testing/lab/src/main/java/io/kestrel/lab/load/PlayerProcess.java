package io.kestrel.lab.load;

import io.kestrel.client.KestrelException;
import io.kestrel.lab.csv.CsvTable;
import io.kestrel.lab.tape.Tape;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.Jvm;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The parent's handle on one {@link Player}. */
final class PlayerProcess implements AutoCloseable {
    /** Room for a row, its answer, and its copy in a session during an outage. */
    private static final long HEAP_BYTES_PER_ROW = 256;

    /** An answer, and a share of what the loops allocate. */
    private static final long YOUNG_BYTES_PER_ROW = 40;

    private static final long TAPE_BYTES_PER_ROW = 36;
    private static final long LEAST_HEAP_BYTES = 1L << 30;

    private final Path log = scratchFile(".log");
    private final Path answersFile = scratchFile(".answers");
    private final Map<Integer, Tape> lanes;
    private final Process process;
    private final DataOutputStream child;

    PlayerProcess(Cluster cluster, Map<Integer, Tape> lanes) throws IOException {
        this.lanes = lanes;
        long rows = lanes.values().stream().mapToLong(Tape::rows).sum();
        // While the clock runs, a player should neither collect nor touch fresh memory.
        long youngMib = ((rows * YOUNG_BYTES_PER_ROW) >> 20) + 64;
        List<String> flags = List.of(
                "-Xmn" + youngMib + "m",
                "-Xms" + (youngMib + ((rows * TAPE_BYTES_PER_ROW) >> 20) + 64) + "m",
                "-Xmx" + ((rows * HEAP_BYTES_PER_ROW + LEAST_HEAP_BYTES) >> 20) + "m",
                // Java refuses two collectors, and JDK_JAVA_OPTIONS may name one for the nodes.
                "-XX:-UseSerialGC",
                "-XX:-UseG1GC",
                "-XX:-UseZGC",
                "-XX:-UseShenandoahGC",
                "-XX:+UseParallelGC",
                "-XX:SurvivorRatio=30",
                "-XX:-UseAdaptiveSizePolicy",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages");
        process = new ProcessBuilder(Jvm.kestrel(
                        flags, List.of("player", "--config", cluster.file().toString())))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        child = new DataOutputStream(process.getOutputStream());
    }

    ProcessHandle handle() {
        return process.toHandle();
    }

    void sendTapes(Path scoreboardFile, int allLanes, boolean inOrder, boolean mayBeShed) {
        try {
            child.writeUTF(scoreboardFile.toString());
            child.writeUTF(answersFile.toString());
            child.writeInt(allLanes);
            child.writeBoolean(inOrder);
            child.writeBoolean(mayBeShed);
            child.writeInt(lanes.size());
            for (Map.Entry<Integer, Tape> lane : lanes.entrySet()) {
                child.writeInt(lane.getKey());
                lane.getValue().send(child);
            }
            child.flush();
        } catch (IOException gone) {
            throw failure();
        }
        lanes.replaceAll((index, sent) -> new Tape());
    }

    void requireAlive() {
        if (!process.isAlive()) {
            throw failure();
        }
    }

    /** Asks the player to disconnect and write its answers. */
    void finish() {
        try {
            child.write(Player.FINISH);
            child.flush();
        } catch (IOException gone) {
            throw failure();
        }
    }

    void collect(CsvTable answers, CsvTable samples, Histogram lagUs) throws IOException {
        if (process.onExit().join().exitValue() != 0) {
            throw failure();
        }
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(answersFile)))) {
            for (int lane = 0; lane < lanes.size(); lane++) {
                answers.receive(in);
                samples.receive(in);
                lagUs.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(in.readNBytes(in.readInt())), 0));
            }
        }
    }

    /** What the player has printed. */
    String said() {
        try {
            return new String(Files.readAllBytes(log), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        Files.deleteIfExists(log);
        Files.deleteIfExists(answersFile);
    }

    private KestrelException failure() {
        int status = process.onExit().join().exitValue();
        return new KestrelException(("a player process ended with status " + status + "\n" + said()).strip());
    }

    private static Path scratchFile(String suffix) throws IOException {
        Path file = Files.createTempFile("kestrel-load-", suffix);
        file.toFile().deleteOnExit();
        return file;
    }
}
