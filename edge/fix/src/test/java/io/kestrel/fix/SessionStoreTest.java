package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.protocol.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SessionStoreTest {
    private final FakeKeeper keeper = new FakeKeeper();
    private final SessionStore store = open();

    @Test
    void packedLooseAndUnconfirmedMessagesAreReadInOrder() {
        for (int i = 0; i < 900; i++) {
            send();
        }
        store.confirm(600);
        store.save(() -> {});
        assertThat(store.confirmed.pack()).isTrue();
        store.save(() -> {});

        assertThat(stored(open()))
                .isEqualTo(LongStream.rangeClosed(1, 900).boxed().toList());
    }

    @Test
    void aTraderWhoNeverConfirmsLosesOnlyItsRejects() {
        keeper.freeBytes = 0;
        store.save(() -> {});
        List<Long> reports = new ArrayList<>();
        while (store.hasRoomForReports()) {
            send();
            reports.add(store.lastIndex());
        }
        for (int i = 0; i < 10_000; i++) {
            store.answer(this::send);
        }
        store.save(() -> {});

        assertThat(reports).isNotEmpty();
        assertThat(stored(open())).containsAll(reports).endsWith(store.lastIndex());
        assertThat(keeper.storedBytes()).isLessThan(64 << 10);
    }

    @Test
    void aFullSessionSendsNothingAheadSoALogonReplaysNothing() {
        keeper.freeBytes = 0;
        store.save(() -> {});
        assertThat(open().lastReportAhead()).isEqualTo(SessionStore.REPORTS_AHEAD);
        while (store.hasRoomForReports()) {
            send();
        }
        store.save(() -> {});
        assertThat(store.lastReportAhead()).isZero();
        assertThat(open().lastReportAhead()).isZero();

        store.confirm(store.lastIndex());
        assertThat(store.lastReportAhead()).isZero();
        store.save(() -> {});
        assertThat(store.lastReportAhead()).isEqualTo(SessionStore.REPORTS_AHEAD);
    }

    private SessionStore open() {
        return new SessionStore(keeper.load(), keeper.room, new ReportCursor(0, 0), (first, last) -> {});
    }

    private void send() {
        store.set(store.getNextSenderMsgSeqNum(), "8=FIX.4.4\u00019=0\u000135=8\u000158=" + "x".repeat(200) + "\u0001");
        store.incrNextSenderMsgSeqNum();
    }

    private static List<Long> stored(SessionStore store) {
        List<Long> indexes = new ArrayList<>();
        for (List<Note> page = store.after(0); !page.isEmpty(); page = store.after(indexes.get(indexes.size() - 1))) {
            page.forEach(message -> indexes.add(message.key()));
        }
        return indexes;
    }
}
