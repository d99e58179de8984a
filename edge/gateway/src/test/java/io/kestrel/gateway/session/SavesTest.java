package io.kestrel.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SavesTest implements Saves.Calls {
    private static final OmsReply.NotesStored ROOM = new OmsReply.NotesStored(5, 9);

    private final List<OmsCall> calls = new ArrayList<>();
    private final List<Consumer<OmsReply>> replies = new ArrayList<>();
    private final List<Long> cancelled = new ArrayList<>();
    private final Map<Integer, OmsReply> answers = new TreeMap<>();
    private long nowNs;
    private long wakeNs;
    private final Saves saves = new Saves(this, cancelled::add, () -> nowNs, byNs -> wakeNs = byNs);

    @Test
    void threeThousandSessionsShareOneCall() {
        for (int account = 1; account <= 3_000; account++) {
            save(account, 10);
        }
        saves.poll(nowNs, true);

        assertThat(calls).hasSize(1);
        assertThat(((OmsCall.StoreSaves) calls.get(0)).saves()).hasSize(3_000);
    }

    @Test
    void eachSessionHearsOfItsOwnSaveUnlessItHasEnded() {
        save(1, 10);
        long ended = save(2, 10);
        save(3, 10);
        saves.poll(nowNs, true);
        saves.cancel(ended);
        replies.get(0).accept(new OmsReply.SavesStored(List.of("no room", "", ""), ROOM));

        assertThat(answers).isEqualTo(Map.of(1, new OmsReply.Failed("no room"), 3, ROOM));
        assertThat(cancelled).isEmpty();
    }

    @Test
    void aLeaderThatMayBeOlderGetsEachSaveInACallOfItsOwn() {
        for (int account = 1; account <= 100; account++) {
            save(account, 10);
        }
        saves.poll(nowNs, false);
        replies.get(6).accept(ROOM);

        assertThat(calls)
                .extracting(call -> ((OmsCall.StoreNotes) call).save())
                .hasSize(100)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(answers).isEqualTo(Map.of(7, ROOM));
    }

    @Test
    void aLongSaveGoesAloneAndTheWindowIsShared() {
        for (int account = 1; account <= 2 * Saves.MAX_CALLS; account++) {
            save(account, account % 2 == 0 ? 10 : Saves.CALL_BYTES);
        }
        saves.poll(nowNs, true);

        assertThat(calls).hasSize(Saves.MAX_CALLS).allMatch(OmsCall.StoreNotes.class::isInstance);
    }

    @Test
    void whatNobodyAwaitsIsNeitherSentNorSentAgain() {
        saves.cancel(save(1, 10));
        List<Long> sent = List.of(save(2, 10), save(3, 10));
        saves.poll(nowNs, true);
        sent.forEach(saves::cancel);

        assertThat(((OmsCall.StoreSaves) calls.get(0)).saves())
                .extracting(OmsCall.Save::account)
                .containsExactly(2, 3);
        assertThat(cancelled).containsExactly(1L);
    }

    @Test
    void aSaveWaitsForOthersOnlyWhileACallIsUnanswered() {
        save(1, 10);
        saves.poll(nowNs, true);
        nowNs = 600;
        replies.get(0).accept(ROOM);
        save(2, 10);
        saves.poll(nowNs, true);
        save(3, 10);
        saves.poll(nowNs, true);
        assertThat(calls).hasSize(2);
        assertThat(wakeNs).isEqualTo(900);

        saves.poll(wakeNs, true);
        assertThat(calls).hasSize(3);
    }

    private long save(int account, int bytes) {
        List<Note> notes = List.of(new Note(1, new UnsafeBuffer(new byte[bytes])));
        return saves.add(new OmsCall.StoreNotes(account, 1, notes), reply -> answers.put(account, reply));
    }

    @Override
    public long call(OmsCall call, Consumer<OmsReply> answer) {
        calls.add(call);
        replies.add(answer);
        return calls.size();
    }
}
