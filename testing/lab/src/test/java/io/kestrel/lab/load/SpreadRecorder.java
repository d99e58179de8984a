package io.kestrel.lab.load;

import io.kestrel.lab.check.CheckedRecord;
import io.kestrel.lab.check.Disruption;
import io.kestrel.lab.check.RunRecord;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.csv.CsvColumn;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.HoldingKeys;
import io.kestrel.lab.tape.Tape;
import io.kestrel.operations.Threads;
import io.kestrel.operations.verify.Drain;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Starts the shares of a {@link SpreadLoad} together, reads the bus, and checks the whole record in memory. */
record SpreadRecorder(SpreadLoad load) {
    private static final Duration LEAD = Duration.ofMillis(500);
    private static final Duration POLL = Duration.ofMillis(100);

    void run() throws IOException {
        RunRecord record = new RunRecord();
        List<SpreadLink> players = new ArrayList<>();
        Tape tape;
        try (ServerSocket door = new ServerSocket(
                load.recorder().getPort(), load.shares(), load.recorder().getAddress())) {
            System.out.println("listening");
            tape = Generator.generate(load.workload());
            while (players.size() < load.shares()) {
                players.add(new SpreadLink(door.accept()));
            }
        }
        play(players, record);
        for (SpreadLink player : players) {
            record.answers().receive(player.in);
        }
        new BackOffice(load.cluster()).readBalances(HoldingKeys.on(tape), record.balances());
        System.out.println("checking");
        print(CheckedRecord.check(tape, record, SpreadLoad.FUNDING, Set.of()));
    }

    private void play(List<SpreadLink> players, RunRecord record) throws IOException {
        Path clockFile = Files.createTempFile("kestrel-load-", "");
        clockFile.toFile().deleteOnExit();
        Scoreboard clock = new Scoreboard(clockFile, 1);
        try (StreamRecorder recorder = new StreamRecorder(load.cluster(), clock, record, SpreadRecorder::warn)) {
            recorder.start();
            System.gc();
            meet(players);
            clock.start(System.nanoTime() + LEAD.toNanos(), 0);
            for (SpreadLink player : players) {
                player.tell(clock.startNs());
            }
            System.out.println("started");
            meet(players);
            Drain drain = new Drain(load.cluster(), Load.PATIENCE);
            while (!drain.poll()
                    || drain.published().stream().anyMatch(stream -> recorder.lastId(stream) < drain.end(stream))) {
                recorder.requireHealthy();
                Threads.sleep(POLL);
            }
        }
    }

    private static void warn(String warning) {
        System.err.println(warning);
    }

    /** Waits for every player, then lets each compare its clock with this one. */
    private static void meet(List<SpreadLink> players) throws IOException {
        for (SpreadLink player : players) {
            player.hear();
        }
        for (SpreadLink player : players) {
            player.lendClock();
        }
    }

    private void printSeconds(CheckedRecord record) {
        List<Histogram> trades = bySecond(record, Stage.TRADE);
        List<Histogram> answers = bySecond(record, Stage.ANSWER);
        System.out.println("second,requests,trade_p50_us,trade_p99_us,answer_p50_us,answer_p99_us");
        for (int second = 0; second < trades.size(); second++) {
            System.out.println(second + "," + answers.get(second).getTotalCount() + "," + cells(trades.get(second))
                    + "," + cells(answers.get(second)));
        }
    }

    private List<Histogram> bySecond(CheckedRecord record, Stage stage) {
        List<Histogram> seconds = Stream.generate(Waits::histogram)
                .limit(load.workload().seconds())
                .toList();
        record.forEach(
                stage,
                (stream, dueUs, seenUs) ->
                        seconds.get((int) (dueUs / SpreadLoad.US_PER_SECOND)).recordValue(seenUs - dueUs));
        return seconds;
    }

    private static String cells(Histogram waits) {
        return waits.getValueAtPercentile(50) + "," + waits.getValueAtPercentile(99);
    }

    private void print(CheckedRecord record) {
        StringBuilder line = new StringBuilder("ok requests=" + record.count(Stage.ANSWER));
        for (Stage stage : Stage.values()) {
            Waits waits = Waits.of(record, stage, load.warmUpUs(), Long.MAX_VALUE);
            line.append(' ').append(waits.figures(CsvColumn.spell(stage)));
        }
        printSeconds(record);
        // After the tape's end, one late request would look like a silence.
        long untilUs = (load.workload().seconds() - 1) * SpreadLoad.US_PER_SECOND;
        System.out.println(line + " bus_silence_us=" + Disruption.silenceUs(record, load.warmUpUs(), untilUs));
    }
}
