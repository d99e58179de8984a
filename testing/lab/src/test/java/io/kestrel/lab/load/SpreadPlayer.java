package io.kestrel.lab.load;

import io.kestrel.lab.check.AnswerRow;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.csv.CsvTable;
import io.kestrel.lab.load.Scoreboard.Counter;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.HoldingKeys;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeIndex;
import io.kestrel.operations.Threads;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/** Plays one share of a {@link SpreadLoad} on the recorder's clock, and sends it the answers. */
record SpreadPlayer(SpreadLoad load, int share) {
    private static final Duration POLL = Duration.ofMillis(20);

    void run() throws IOException {
        Tape tape = ownRows();
        TapeIndex index = new TapeIndex(tape);
        CsvTable answers = new CsvTable(AnswerRow.COLUMNS);
        var options = new Load.Options(SpreadLoad.FUNDING, false, false, Share.WHOLE, load.threads(), Duration.ZERO);
        try (Socket socket =
                        new Socket(load.recorder().getAddress(), load.recorder().getPort());
                Players players = new Players(tape, index, index.accounts(), options)) {
            SpreadLink recorder = new SpreadLink(socket);
            new BackOffice(load.cluster()).deposit(HoldingKeys.on(tape), SpreadLoad.FUNDING, 0);
            players.start(load.cluster());
            await(players, Counter.CONNECTED, index.accounts().length);
            recorder.tell(0);
            long offsetNs = recorder.clockOffsetNs();
            players.scoreboard().start(recorder.hear() - offsetNs, load.warmUpUs());
            await(players, Counter.ANSWERED, tape.rows());
            long disconnects = players.scoreboard().total(Counter.DISCONNECTS);
            recorder.tell(0);
            long driftUs = (recorder.clockOffsetNs() - offsetNs) / 1_000;
            Waits lag = players.finish(answers);
            System.out.println("disconnects=" + disconnects + " clock_drift_us=" + driftUs + " " + lag.figures("lag"));
            answers.send(recorder.out);
            recorder.out.flush();
        }
    }

    private Tape ownRows() {
        Tape own = new Tape();
        Request request = new Request();
        Generator.bySecond(load.workload()).forEachRemaining(second -> {
            for (int row = 0; row < second.rows(); row++) {
                if (load.shareOf(second.account(row)) == share) {
                    long batch = (second.dueUs(row) + SpreadLoad.BATCH_US - 1) / SpreadLoad.BATCH_US;
                    own.add(batch * SpreadLoad.BATCH_US, second.get(row, request));
                }
            }
        });
        return own;
    }

    private static void await(Players players, Counter counter, long total) {
        while (players.scoreboard().total(counter) < total) {
            players.requireAlive();
            Threads.sleep(POLL);
        }
    }
}
