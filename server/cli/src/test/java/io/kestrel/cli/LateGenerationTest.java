package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Generations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From generation 33 the venue's numbers are past 2^53, where JavaScript rounds them. */
class LateGenerationTest extends SharedVenue {
    private static final String ORDER =
            "{'type':'new','symbol':'I1','side':'buy','price':'1','quantity':'1','request':";

    @Test
    void jsonNumbersStayExactAndResume(@TempDir Path dir) throws Exception {
        restore(dir.resolve("first"), "--generation 33");
        long cursor;
        String streamId;
        try (JsonTrader json = logOn(1, 1, "")) {
            JsonNode accepted = json.send(ORDER + "1}").expect("{'type':'accepted'}");
            for (String name : new String[] {"report", "stream_id", "sequence"}) {
                assertThat(accepted.get(name).asLong()).isLessThan(1L << 53);
                assertThat(accepted.get(name + "_exact").asLong()).isGreaterThan(Generations.start(33));
            }
            cursor = accepted.get("report").asLong();
            streamId = ",'stream_id':" + accepted.get("stream_id");
            json.send(ORDER + "2}").expect("{'report':" + (cursor + 1) + "}");
        }
        try (JsonTrader json = logOn(1, 2, ",'last_report':" + cursor + streamId)) {
            json.expect("{'request':2,'report':" + (cursor + 1) + "}");
        }
        long whole = Generations.start(33) + 1;
        try (JsonTrader sixtyFourBits = logOn(1, 2, ",'last_report':" + whole)) {
            sixtyFourBits.expect("{'request':2,'report':" + (whole + 1) + "}");
        }
        try (JsonTrader fromBefore = logOn(1, 2, ",'last_report':1")) {
            fromBefore.expect("{'type':'reports_lost'}");
        }

        // A report that the next restore undoes must not be taken for the one that gets its number.
        restore(dir.resolve("second"), "");
        try (JsonTrader json = logOn(1, 1, ",'last_report':" + (cursor + 3))) {
            json.expect("{'type':'reports_lost'}");
        }

        Process node = WebSocketTest.example(venue, 2, 20, url(1)).start();
        String output = new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(output).contains("all 20 orders were answered");
    }

    @Test
    void noFixIdRepeatsAfterARestore(@TempDir Path dir) throws Exception {
        List<String> ids = new ArrayList<>();
        String kept;
        try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, 7, "")) {
            fix.send("D", "11=kept 55=I2 54=1 40=2 38=1 44=1");
            // The first session on a restored venue is told so, and the other test may have restored this one.
            if (isRestored()) {
                fix.expect("35=B");
            }
            kept = fix.expect("150=0").get(37);
        }
        venue.processes.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
        for (int life = 0; life < 2; life++) {
            if (life > 0) {
                restoreFrom(dir.resolve("backup"), "");
            }
            try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, 7, "")) {
                fix.send("D", "11=undone 55=I2 54=1 40=2 38=1 44=2");
                ids.add(fix.skipTo("11=undone").get(37));
                fix.send("H", "11=kept 55=I2 54=1");
                ids.add(fix.expect("150=I 37=" + kept).get(17));
            }
        }
        assertThat(ids).doesNotHaveDuplicates();
    }

    private boolean isRestored() throws IOException {
        try (Cluster current = venue.processes.open()) {
            return current.config().generation() > 1;
        }
    }

    private void restore(Path backup, String options) {
        venue.processes.ok("backup --hold-ms 1000 --to " + backup);
        restoreFrom(backup, options);
    }

    private void restoreFrom(Path backup, String options) {
        venue.processes.ok("down");
        venue.processes.ok("restore --accept-data-loss --from " + backup + " " + options);
        venue.processes.ok("up");
        venue.processes.ok("resume");
    }
}
