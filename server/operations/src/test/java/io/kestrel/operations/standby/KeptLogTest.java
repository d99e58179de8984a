package io.kestrel.operations.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.LogPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptLogTest {
    private static final int PIECES = 6;
    private static final int SEEDS = 60;

    @TempDir
    private Path dir;

    @Test
    void anyDamageToOneCopyIsMended() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            TwinFile copy = written("seed-" + seed);
            byte[] whole = Files.readAllBytes(fileOf(copy).first());
            damage(fileOf(copy).both().get(seed % 2), random);

            KeptLog log = open(copy);

            assertThat(log.loss()).as("seed " + seed).isEmpty();
            assertThat(log.lastIndex()).isEqualTo(PIECES);
            assertThat(fileOf(copy).both()).allSatisfy(file -> assertThat(file).hasBinaryContent(whole));
        }
    }

    @Test
    void whatBothCopiesHaveLostIsNamedUntilItIsFetchedAgain() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            TwinFile copy = written("seed-" + seed);
            for (Path file : fileOf(copy).both()) {
                damage(file, new Random(seed * 0x9E3779B97F4A7C15L));
            }
            open(copy).resume();

            KeptLog log = open(copy);
            log.resume();
            assertThat(log.lastIndex()).as("seed " + seed).isLessThan(PIECES);
            for (long index = log.lastIndex(); index < PIECES; index++) {
                assertThat(log.loss().orElseThrow()).endsWith("from " + (index + 1) + " to " + PIECES);
                log.append(List.of(pieceAfter(index, LogPiece.End.NOTHING_YET)));
            }
            assertThat(open(copy).loss()).isEmpty();
        }
    }

    @Test
    void eachCopyMendsOtherRecordsOfTheOther() throws IOException {
        TwinFile copy = written("copy");
        flip(fileOf(copy).first(), 5);
        flip(fileOf(copy).second(), (int) Files.size(fileOf(copy).second()) - 1);

        assertThat(open(copy).lastIndex()).isEqualTo(PIECES);
    }

    @Test
    void aRunningKeeperReadsPastDamage() throws IOException {
        TwinFile copy = written("copy");
        KeptLog log = open(copy);
        flip(fileOf(copy).first(), 5);

        assertThat(log.pieces.new Cursor().after(PIECES - 1).lastIndex()).isEqualTo(PIECES);
    }

    @Test
    void aTornWriteIsNoLoss() throws IOException {
        TwinFile copy = written("copy");
        for (Path file : fileOf(copy).both()) {
            Files.write(file, new byte[] {1, 2, 3, 4, 50, 0, 0, 0, 1}, StandardOpenOption.APPEND);
        }

        assertThat(open(copy).loss()).isEmpty();
    }

    @Test
    void damageOfAnUnknownExtentCountsUntilALeaderHasNoMore() throws IOException {
        TwinFile copy = written("copy");
        // As earlier releases left it.
        Files.delete(fileOf(copy).second());
        Files.delete(copy.first().resolve("synced-oms-1"));
        flip(fileOf(copy).first(), 5);
        open(copy).resume();

        KeptLog log = open(copy);
        log.resume();
        log.append(List.of(pieceAfter(0, LogPiece.End.MORE)));
        assertThat(open(copy).loss().orElseThrow()).endsWith("from 2 on");

        log.append(List.of(pieceAfter(1, LogPiece.End.NOTHING_YET)));
        assertThat(open(copy).loss()).isEmpty();
    }

    private TwinFile written(String name) throws IOException {
        TwinFile copy = TwinFile.ofCopy(dir.resolve(name));
        KeptLog log = new KeptLog(copy, "oms-1");
        for (int index = 0; index < PIECES; index += 2) {
            log.append(List.of(pieceAfter(index, LogPiece.End.MORE), pieceAfter(index + 1, LogPiece.End.MORE)));
        }
        return copy;
    }

    private static KeptLog open(TwinFile copy) throws IOException {
        KeptLog log = new KeptLog(copy, "oms-1");
        log.open(0, 0);
        return log;
    }

    private static TwinFile fileOf(TwinFile copy) {
        return copy.resolve("log-oms-1").resolve("0");
    }

    private static LogPiece pieceAfter(long index, LogPiece.End end) {
        return new LogPiece(1, end, index, index + 1, 1, 0, new UnsafeBuffer(new byte[20]));
    }

    private static void damage(Path file, Random random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int at = random.nextInt(bytes.length);
        switch (random.nextInt(4)) {
            case 0 -> flip(file, at);
            case 1 -> Files.write(file, Arrays.copyOf(bytes, at));
            case 2 -> Files.write(file, Arrays.copyOf(bytes, at - at % (bytes.length / PIECES)));
            default -> Files.delete(file);
        }
    }

    private static void flip(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 1;
        Files.write(file, bytes);
    }
}
