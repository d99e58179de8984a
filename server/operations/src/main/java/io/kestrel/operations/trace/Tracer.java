package io.kestrel.operations.trace;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.trace.Scene.End;
import io.kestrel.operations.trace.Story.Step;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.OrderState;
import io.kestrel.protocol.OmsReply.Stage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.Directive;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Follows one request as far as its results. Nothing indexes requests, so it searches what the streams still hold. */
public final class Tracer {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Scene scene;
    private final int account;
    private final long request;
    private final int omsGroup;
    private final String oms;
    private final Story story = new Story();
    private final StageTimes times;

    /** What a fill traded, seen from the traced account. */
    record Terms(int instrument, boolean buy, long price, long quantity) {}

    /** A fill, by its ID in one matching group's results. */
    record Fill(int matchingGroup, long resultId) {}

    private Tracer(Scene scene, int account, long request, int omsGroup) {
        this.scene = scene;
        this.account = account;
        this.request = request;
        this.omsGroup = omsGroup;
        this.oms = "oms-" + omsGroup;
        this.times = new StageTimes(scene, omsGroup);
    }

    /** The request's story, as lines for an operator. */
    public static String trace(Cluster cluster, int account, long request) throws IOException {
        ClusterStatus status = cluster.status(TIMEOUT.dividedBy(2));
        List<String> leaderless = new ArrayList<>();
        List<OmsClient> groups = cluster.venue().groups();
        for (int group = 1; group <= groups.size(); group++) {
            OmsClient client = groups.get(group - 1).within(TIMEOUT);
            if (status.leader("oms-" + group).isEmpty()) {
                status.group("oms-" + group).forEach(node -> leaderless.add("\n  " + node.summary()));
            } else if (client.venue().accounts().stream().anyMatch(range -> range.contains(account))) {
                OrderState state = client.query(new OmsCall.GetOrder(account, request), OrderState.class);
                // Taken after the state, so that the streams hold all that led to it.
                Scene scene = new Scene(cluster, cluster.status(TIMEOUT.dividedBy(2)));
                return new Tracer(scene, account, request, group).follow(state).toString();
            }
        }
        if (leaderless.isEmpty()) {
            throw new IllegalArgumentException("there is no account " + account);
        }
        throw new KestrelException("account " + account
                + " cannot be traced: order management has no leader that answers" + String.join("", leaderless));
    }

    private Story follow(OrderState state) {
        switch (state.stage()) {
            case UNUSED -> {
                story.tell(Step.REQUEST, oms + " has no request " + request + " of account " + account);
                story.unknown("whether it was sent; if so, it is still with the trader or a gateway");
            }
            case REFUSED -> story.tell(Step.ANSWER, refusal(state.outcome()));
            case PENDING -> followPending();
            default -> followAnswered(state);
        }
        times.tell(story);
        for (OmsReply.Order order : state.order()) {
            story.tell(
                    Step.NOW,
                    "open: " + (order.buy() ? "buy " : "sell ") + order.open() + " of instrument " + order.instrument()
                            + " at " + (order.isMarket() ? "market" : order.price()) + ", with " + order.filled()
                            + " filled"
                            + (order.isStop() ? "; its stop is " + order.stop().label() : ""));
        }
        if (state.stage() == Stage.CLOSED) {
            story.tell(Step.NOW, "nothing of it is open");
        }
        return story;
    }

    private void followPending() {
        story.tell(Step.ANSWER, "none yet; " + oms + " has taken the request, and frozen any funds that it needs");
        Optional<String> holdUp = matchingGroups(0)
                .mapToObj(this::findRequest)
                .flatMap(Optional::stream)
                .findFirst();
        story.heldUp(holdUp.orElse("matching has committed it, but its receipt has not reached " + oms
                + Scene.because(scene.status().streams().stream()
                        .filter(stream -> stream.name().startsWith("receipts-")
                                && !stream.stuck().isEmpty())
                        .map(stream -> stream.name() + ": " + stream.stuck())
                        .collect(Collectors.joining("; ")))));
    }

    /** Tells the request if its orders stream holds it, and returns why matching lacks it, if it does. */
    private Optional<String> findRequest(int matchingGroup) {
        String stream = Streams.orders(omsGroup, matchingGroup);
        String matching = "matching-" + matchingGroup;
        Request sent = new Request();
        Map<Long, String> found = new TreeMap<>();
        scene.search(oms, stream, (id, message) -> {
            if (!Directive.isOne(message) && sent.read(message).account == account && sent.number == request) {
                found.put(id, Wording.of(sent));
            }
            return !found.isEmpty();
        });
        found.forEach((id, text) -> story.tell(Step.REQUEST, stream + " ID " + id + ": " + text));
        found.keySet().forEach(id -> times.onRequest(matchingGroup, id));
        return found.keySet().stream()
                .filter(id -> !scene.isPublished(stream, id))
                .findFirst()
                .map(id -> matching + " has not committed it"
                        + (scene.status().leader(matching).isEmpty()
                                ? scene.troubleOf(matching)
                                : scene.whyUnpublished(stream)));
    }

    private void followAnswered(OrderState state) {
        NavigableMap<Long, Report> reports = findReports();
        Optional<Report> answer =
                reports.values().stream().filter(Tracer::isAnswer).findFirst();
        reports.forEach(times::onReport);
        if (answer.isPresent() && answer.get().kind == Report.Kind.REFUSED) {
            story.tell(Step.ANSWER, refusal(answer.get().outcome));
            return;
        }
        int group = answer.map(report -> report.group).orElse(state.group());
        long sequence = answer.map(report -> report.sequence).orElse(state.sequence());
        matchingGroups(group).forEach(each -> findRequest(each).ifPresent(story::heldUp));
        story.tellIfSilent(Step.REQUEST, "trimmed, because matching has committed it");
        story.tell(
                Step.ANSWER,
                group == 0
                        ? "trimmed, and too old for " + oms + " to remember"
                        : "accepted by matching-" + group + " as sequence " + sequence);

        String stream = Streams.reports(omsGroup);
        if (answer.isEmpty()) {
            story.tell(Step.REPORT, "the earliest are trimmed from " + stream);
            story.unknown("what became of any fills whose reports are trimmed; look in the ledger's database");
        }
        reports.forEach((id, report) -> story.tell(Step.REPORT, stream + " ID " + id + ": " + Wording.of(report)));

        Set<Fill> fills = new LinkedHashSet<>();
        matchingGroups(group).forEach(each -> fills.addAll(findResults(each, sequence)));
        story.tellIfSilent(Step.RESULT, "none");
        // The order's oldest fills may have been reported, and then trimmed from the results.
        List<Long> reported = reports.entrySet().stream()
                .filter(report -> report.getValue().kind == Report.Kind.FILL && report.getValue().request == request)
                .map(Map.Entry::getKey)
                .toList();
        long held = fills.stream().filter(this::isApplied).count();
        Map<Long, Terms> trimmed = new TreeMap<>();
        reported.stream()
                .limit(Math.max(0, reported.size() - held))
                .forEach(id -> trimmed.put(id, termsOf(requireNonNull(reports.get(id)))));
        new TradeTracer(scene, story, times, account, omsGroup).follow(trimmed, fills);
    }

    private NavigableMap<Long, Report> findReports() {
        NavigableMap<Long, Report> found = new TreeMap<>();
        Report[] next = {new Report()};
        scene.searchReports(omsGroup, account, (id, message) -> {
            Report report = next[0].read(message);
            if (!report.kind.isNumbered() || (report.request != request && report.cause != request)) {
                return false;
            }
            found.put(id, report);
            next[0] = new Report();
            return isAnswer(report);
        });
        return found;
    }

    /** Tells the results that the request caused or that concern its order, and returns the fills among them. */
    private List<Fill> findResults(int group, long sequence) {
        String matching = "matching-" + group;
        String stream = Streams.results(group);
        Map<Long, Result> found = new TreeMap<>();
        Result[] next = {new Result()};
        End end = scene.search(matching, stream, (id, message) -> {
            Result result = next[0].read(message);
            // An expiry has the sequence of whichever request came last.
            if ((result.sequence == sequence
                            && !(result.kind == Result.Kind.CANCELLED && result.reason == CancelReason.EXPIRED))
                    || (result.account == account && result.request == request)
                    || (result.makerAccount == account && result.makerRequest == request)) {
                found.put(id, result);
                next[0] = new Result();
            }
            return result.sequence < sequence;
        });
        if (end == End.TRIMMED) {
            story.tell(
                    Step.RESULT,
                    (found.isEmpty() ? "none is held" : "no earlier one is held") + "; what is trimmed from " + stream
                            + " reached every consumer");
        } else if (end == End.NO_MEMBER_ANSWERS) {
            story.tell(Step.RESULT, "no member of " + matching + " answers");
            story.unknown("whether " + matching + " has results that " + oms + " has not seen");
        }
        List<Fill> fills = new ArrayList<>();
        found.forEach((id, result) -> {
            story.tell(Step.RESULT, stream + " ID " + id + ": " + Wording.of(result) + "; " + progressOf(stream, id));
            times.onPublished(stream, id);
            if (result.kind == Result.Kind.FILL) {
                fills.add(new Fill(group, id));
            }
        });
        return fills;
    }

    private String progressOf(String results, long id) {
        boolean applied = id <= scene.receivedId(oms, results);
        if (!scene.isPublished(results, id)) {
            story.heldUp("a result in " + results + " is not on the bus" + scene.whyUnpublished(results));
            return (applied ? "applied by " + oms + ", but " : "") + "not yet on the bus";
        }
        if (applied) {
            return "applied by " + oms;
        }
        story.heldUp(oms + " has not applied a result that is on the bus" + scene.troubleOf(oms));
        return "on the bus, not yet applied";
    }

    private boolean isApplied(Fill fill) {
        return fill.resultId <= scene.receivedId(oms, Streams.results(fill.matchingGroup));
    }

    /** That group, or all of them if it is 0. */
    private IntStream matchingGroups(int known) {
        return known != 0
                ? IntStream.of(known)
                : IntStream.rangeClosed(1, scene.cluster().config().groups("matching"));
    }

    static Terms termsOf(Report fill) {
        return new Terms(fill.instrument, fill.buy, fill.price, fill.quantity);
    }

    private static boolean isAnswer(Report report) {
        return report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED;
    }

    private String refusal(Outcome outcome) {
        return "refused by " + oms + ": " + outcome.label() + "; it went no further";
    }
}
