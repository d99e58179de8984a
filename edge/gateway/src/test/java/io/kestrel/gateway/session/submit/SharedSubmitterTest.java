package io.kestrel.gateway.session.submit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedAnswer.Kind;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** In front of a group that answers when a test has it answer. The submitter is polled only when it has asked to be. */
class SharedSubmitterTest {
    private static final long MILLIS = 1_000_000;

    private record Call(OmsCall call, Consumer<OmsReply> answer) {}

    private final SplittableRandom random = new SplittableRandom(73);
    private final List<Call> calls = new ArrayList<>();
    private final List<RequestName> submitted = new ArrayList<>();
    private final Map<RequestName, Kind> answers = new HashMap<>();
    private long nowNs;
    private long wakeNs = Long.MAX_VALUE;

    private final SharedSubmitter submitter = new SharedSubmitter(
            (call, answer) -> {
                Call made = new Call(call, answer);
                calls.add(made);
                return () -> calls.remove(made);
            },
            () -> nowNs,
            dueNs -> wakeNs = Math.min(wakeNs, dueNs));

    @Test
    void eachRequestIsAnsweredOnceAndInItsAccountsOrderThroughRefusedAndPartlyTakenCalls() {
        Set<RequestName> decided = new LinkedHashSet<>();
        for (int step = 0; step < 4_000; step++) {
            for (int count = step < 2_000 ? random.nextInt(12) : 0; count > 0; count--) {
                submit(1 + Math.max(0, random.nextInt(-10, 10)));
            }
            pass(1);
            if (!calls.isEmpty()) {
                Call call = calls.remove(random.nextInt(calls.size()));
                call.answer.accept(
                        random.nextInt(20) == 0 ? new OmsReply.Failed("not now") : answerTo(call.call, decided));
            }
        }

        assertThat(answers)
                .hasSameSizeAs(submitted)
                .doesNotContainValue(Kind.PENDING)
                .doesNotContainValue(Kind.UNKNOWN);
        for (int account = 1; account <= 10; account++) {
            int own = account;
            assertThat(decided.stream().filter(name -> name.account() == own).toList())
                    .isEqualTo(submitted.stream()
                            .filter(name -> name.account() == own)
                            .toList());
        }
    }

    private OmsReply answerTo(OmsCall call, Set<RequestName> decided) {
        if (call instanceof OmsCall.SubmitShared submit) {
            int taken = random.nextInt(4) == 0
                    ? 1 + random.nextInt(submit.requests().size())
                    : submit.requests().size();
            submit.requests()
                    .subList(0, taken)
                    .forEach(request -> assertThat(decided.add(request.name())).isTrue());
            return all(taken, Kind.PENDING);
        }
        return all(
                ((OmsCall.GetSharedAnswers) call).requests().size(),
                random.nextBoolean() ? Kind.PENDING : Kind.DECIDED);
    }

    @Test
    void aFloodWaitsForItselfAndNotAnotherAccount() {
        for (int count = 0; count <= SharedSubmitter.MOST_WAITING_AN_ACCOUNT; count++) {
            submit(1);
        }
        RequestName other = submit(2);
        pass(1);

        assertThat(answers.values()).containsExactly(Kind.OVERLOADED);
        assertThat(((OmsCall.SubmitShared) calls.get(0).call).requests())
                .extracting(SharedRequest::name)
                .contains(other);
    }

    @Test
    void afterFiveSecondsARequestGetsWhatIsKnownAndIsSentNoFurther() {
        RequestName pending = submit(1);
        pass(3);
        calls.remove(0).answer.accept(all(1, Kind.PENDING));
        RequestName unanswered = submit(1);
        pass(3);
        RequestName unsent = submit(1);
        pass(4_990);
        assertThat(answers).isEmpty();
        pass(8);
        pass(10);

        assertThat(answers).isEqualTo(Map.of(pending, Kind.PENDING, unanswered, Kind.UNKNOWN, unsent, Kind.UNKNOWN));
        assertThat(calls).noneMatch(call -> call.call instanceof OmsCall.SubmitShared);
    }

    /** With every ID and amount at its longest. An API's frame has 16 KiB, and a query 4 KiB. */
    @Test
    void fullCallsFitWhatTheLeaderTakes() {
        Request terms = new Request();
        terms.instrument = terms.options = -1;
        terms.price = terms.quantity = terms.stopPrice = terms.expiryMs = -1;
        var id = new RequestId(-1, -1);
        var longest = new SharedRequest(new TradeKey(-1, -1, -1), id, -1, -1, id, SharedRequest.Terms.of(terms, true));

        var submit = new OmsCall.SubmitShared(Collections.nCopies(OmsCall.SubmitShared.MAX_REQUESTS, longest));
        var question = new OmsCall.GetSharedAnswers(
                Collections.nCopies(OmsCall.GetSharedAnswers.MAX_REQUESTS, longest.name()));
        assertThat(OmsCall.CODEC.encode(submit).capacity()).isLessThan(16_000);
        assertThat(OmsCall.CODEC.encode(question).capacity()).isLessThan(4_096);
    }

    private static OmsReply all(int count, Kind kind) {
        return new OmsReply.SharedAnswers(Collections.nCopies(count, SharedAnswer.of(kind)), 0, 0);
    }

    private RequestName submit(int account) {
        var request = new SharedRequest(
                new TradeKey(account, 1, 0),
                RequestId.at(1, random),
                0,
                1,
                RequestId.NONE,
                SharedRequest.Terms.of(new Request(), false));
        submitted.add(request.name());
        submitter.submit(
                request,
                answer -> assertThat(answers.put(request.name(), answer.kind())).isNull());
        return request.name();
    }

    private void pass(int millis) {
        for (int left = millis; left > 0; left--) {
            nowNs += MILLIS;
            if (wakeNs <= nowNs) {
                wakeNs = Long.MAX_VALUE;
                submitter.poll(nowNs);
            }
        }
    }
}
