package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** One ledger's copy of one group's record. */
final class TestCopy {
    static final RequestSource AWAY = question -> {
        throw new KestrelException("ledger-3 does not answer");
    };

    final Shelf shelf;
    final Recorder recorder;
    private final TestVenue venue;
    private final int group;

    TestCopy(TestVenue venue, Path folder, int group) {
        this.venue = venue;
        this.group = group;
        shelf = new Shelf(folder, "cluster", group);
        recorder = new Recorder(shelf, Long.MAX_VALUE);
    }

    TestCopy catchUp(RequestSource... peers) {
        Upstream upstream = venue.upstream(group);
        try {
            for (int steps = 0;
                    steps == 0 || recorder.end().isBefore(upstream.state().end());
                    steps++) {
                assertThat(steps).isLessThan(10_000);
                recorder.step(upstream, List.of(peers));
            }
            recorder.awaitSealing();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    /** Takes enough steps to look at every part. */
    Curator.Findings curate(int retentionDays, long clockMs, RequestSource... peers) throws IOException {
        return curate(retentionDays, clockMs, venue::date, peers);
    }

    Curator.Findings curate(int retentionDays, long clockMs, Supplier<OmsReply.Date> date, RequestSource... peers)
            throws IOException {
        var curator = new Curator(shelf, retentionDays, () -> clockMs, date);
        for (int step = shelf.sealedParts().size(); step >= 0; step--) {
            curator.step(List.of(peers), recorder);
        }
        return curator.step(List.of(peers), recorder);
    }

    RequestRecord record() {
        return new RequestRecord(List.of(shelf.source()));
    }

    List<long[]> rows(int account, PartTable table) {
        return rows(record(), account, table);
    }

    static List<long[]> rows(RequestRecord record, int account, PartTable table) {
        List<long[]> rows = new ArrayList<>();
        new AccountRecord(record, account).read(table, OptionalLong.of(0), Long.MAX_VALUE, rows::add);
        return rows;
    }

    List<Path> files(PartTable table) {
        return shelf.sealedParts().stream()
                .map(part -> part.fileIn(shelf.folder, table))
                .toList();
    }
}
