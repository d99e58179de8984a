package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Audit;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Unread;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.requests.Question;
import io.kestrel.requests.RequestSource;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Answers a ledger's links. Any key but a trader's may ask for the status, and only one that may read for the record. */
final class LedgerPort implements Link.Listener {
    static final int MAX_REQUEST_BYTES = 1 << 10;

    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_QUEUED_BYTES_A_KEY = 32 << 20;
    private static final int MAX_WAITING = 64;
    private static final int MAX_WAITING_A_KEY = 16;

    /** Less than a reader waits, so that it learns the cause. */
    private static final long VETTING_NS = 2_000_000_000;

    private static final String UNKNOWN = "order management does not answer, so this ledger cannot tell whether the key"
            + " has been revoked. Meanwhile it serves only commands that have the cluster's secret and no --key-file";

    /** A call that waits for order management to say which keys are revoked. */
    private record Unvetted(Link link, long call, LedgerCall query, long endNs) {}

    private final Deque<Unvetted> unvetted = new ArrayDeque<>();
    private final Unread unread = new Unread();
    private final Platform platform;
    private final Ledger ledger;
    private final Ledger.Revocations revocations;
    private final Desk audits;
    private final Desk reads;

    /** Other ledgers have a thread of their own, so that no reader can hold up a rebuild. */
    private final Desk copies;

    LedgerPort(Platform platform, Ledger ledger, Ledger.Revocations revocations) {
        this.platform = platform;
        this.ledger = ledger;
        this.revocations = revocations;
        audits = new Desk(platform, "audits");
        reads = new Desk(platform, "record_reads");
        copies = new Desk(platform, "record_copies");
        platform.add(this::vet);
    }

    void measure(Readings out) {
        Stream.of(audits, reads, copies).forEach(desk -> out.add(Metric.QUEUE_ITEMS, desk.name, desk.waiting.size()));
    }

    @Override
    public void onOpen(Link link) {
        unread.onOpen(link);
        if (!Rights.CALLERS.include(link.identity().scope())) {
            link.close();
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        NodeMessage request = NodeMessage.CODEC.decode(frame);
        if (link.isAmong(revocations.contains())) {
            send(link, NodeMessage.Rejected.REVOKED);
            link.close();
        } else if ((request instanceof NodeMessage.GetStatus || request instanceof NodeMessage.Control)
                && link.identity().isRevocable()
                && !revocations.known().getAsBoolean()) {
            send(link, new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, UNKNOWN));
            link.close();
        } else if (request instanceof NodeMessage.GetStatus) {
            send(link, new NodeMessage.Status(ledger.status()));
        } else if (request instanceof NodeMessage.Call call) {
            onCall(link, call);
        } else if (request instanceof NodeMessage.GetRules get) {
            send(link, new NodeMessage.Reply(get.call(), Rules.CODEC.encode(Rules.ofReader())));
        } else if (request instanceof NodeMessage.GetCredentials question) {
            send(link, question.answer(link.identity(), platform));
        } else if (request instanceof NodeMessage.Control control) {
            send(link, new NodeMessage.Rejected(control.call(), "a ledger is not a replica"));
        } else if (request instanceof NodeMessage.Subscribe range) {
            send(link, new NodeMessage.Unavailable(range.subscription(), NodeMessage.Absence.UNKNOWN_STREAM, 0, 0));
        } else if (!(request instanceof NodeMessage.Unsubscribe)) {
            throw new MalformedException(
                    "a ledger does not take " + request.getClass().getSimpleName());
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        unread.onClose(link);
    }

    private void onCall(Link link, NodeMessage.Call call) {
        if (!Rights.RECORD.include(link.identity().scope())) {
            send(link, new NodeMessage.Rejected(call.call(), "the record needs a read or admin key"));
            return;
        }
        LedgerCall query = LedgerCall.CODEC.decode(call.body());
        if (query instanceof LedgerCall.AskRequests ask
                && ask.question() instanceof Question.Accept
                && !Rights.ADMINS.include(link.identity().scope())) {
            send(link, new NodeMessage.Rejected(call.call(), "accepting a gap needs an admin key"));
        } else if (mayCall(link)) {
            serve(link, call.call(), query);
        } else if (unvetted.size() < MAX_WAITING && !(query instanceof LedgerCall.GetHoldings)) {
            // A ledger that asks for the holdings would take the wait for silence.
            unvetted.add(new Unvetted(link, call.call(), query, platform.nanoTime() + VETTING_NS));
        } else {
            send(link, new NodeMessage.Rejected(call.call(), UNKNOWN));
        }
    }

    private boolean mayServe(Link link) {
        return !link.identity().isOutside() || revocations.known().getAsBoolean();
    }

    /** Another ledger's key can be revoked too. */
    private boolean mayCall(Link link) {
        return link.identity().scope() == Scope.LEDGER ? revocations.known().getAsBoolean() : mayServe(link);
    }

    private boolean vet(long nowNs) {
        while (!unvetted.isEmpty() && (revocations.known().getAsBoolean() || nowNs - unvetted.getFirst().endNs >= 0)) {
            Unvetted next = unvetted.remove();
            if (next.link.isAmong(revocations.contains())) {
                send(next.link, NodeMessage.Rejected.REVOKED);
            } else if (revocations.known().getAsBoolean()) {
                serve(next.link, next.call, next.query);
            } else {
                send(next.link, new NodeMessage.Rejected(next.call, UNKNOWN));
            }
        }
        return false;
    }

    private void serve(Link link, long call, LedgerCall query) {
        if (query instanceof LedgerCall.GetAudit audit) {
            audits.take(link, call, audit.stream(), tables -> {
                // An open connection would answer from its cache, whatever has become of the file.
                tables.close();
                Audit found =
                        audit.extentOnly() ? Audit.extent(tables, audit.stream()) : Audit.take(tables, audit.stream());
                return new Answer(Audit.CODEC.encode(found), !found.fault().isEmpty());
            });
        } else if (query instanceof LedgerCall.Read read) {
            (link.identity().scope().isInside() ? copies : reads).take(link, call, read.stream(), tables -> {
                long afterId = Math.max(0, read.afterId());
                Piece piece = tables.in(read.stream(), posted -> posted.read(afterId));
                return new Answer(
                        Piece.CODEC.encode(ledger.leftovers().orBetter(piece, read.stream(), afterId)),
                        piece instanceof Piece.Missing missing && missing.gap().cause() == Gap.Cause.DAMAGED);
            });
        } else if (query instanceof LedgerCall.AskDaybook ask) {
            Optional<Daybook> daybook = ledger.daybook();
            reads.take(link, call, "changes-" + ask.omsGroup(), tables -> answer(daybook, ask));
        } else if (query instanceof LedgerCall.AskRequests ask) {
            RequestSource shelf = ledger.requests(ask.omsGroup());
            (link.identity().scope().isInside() ? copies : reads)
                    .take(
                            link,
                            call,
                            "changes-" + ask.omsGroup(),
                            tables -> new Answer(shelf.ask(ask.question()), false));
        } else if (query instanceof LedgerCall.GetHoldings) {
            send(link, new NodeMessage.Reply(call, PostedExtents.CODEC.encode(ledger.holdings())));
        } else {
            throw new NoOtherCase(query);
        }
    }

    private static Answer answer(Optional<Daybook> daybook, LedgerCall.AskDaybook ask) {
        DirectBuffer body = daybook.orElseThrow(() -> new KestrelException("the ledger is catching up"))
                .ask(ask.omsGroup(), ask.question());
        if (body.capacity() > Link.MAX_FRAME_BYTES - MAX_REQUEST_BYTES) {
            throw new KestrelException("the daybook's answer does not fit in a frame");
        }
        return new Answer(body, false);
    }

    private void send(Link link, NodeMessage message) {
        if (link.queuedBytes() > MAX_QUEUED_BYTES || unread.bytesOfHolder(link) > MAX_QUEUED_BYTES_A_KEY) {
            link.close();
        } else {
            link.send(NodeMessage.CODEC.encode(message));
        }
    }

    private record Answer(DirectBuffer body, boolean metDamage) {}

    private record Outcome(NodeMessage message, boolean metDamage) {}

    @FunctionalInterface
    private interface Job {
        Answer run(Tables tables) throws SQLException;
    }

    /** A thread that reads the database for callers, with a bounded queue of which no key can take all. */
    private final class Desk {
        final String name;
        final List<Identity> waiting = new ArrayList<>();
        private final Worker worker;
        private final Tables tables = ledger.tables();

        Desk(Platform platform, String name) {
            this.name = name;
            this.worker = platform.worker(name);
        }

        void take(Link link, long call, String stream, Job job) {
            Identity caller = link.identity();
            if (!ledger.streams().contains(stream)) {
                send(
                        link,
                        new NodeMessage.Rejected(call, "the record has only " + String.join(", ", ledger.streams())));
            } else if (waiting.size() == MAX_WAITING || Collections.frequency(waiting, caller) == MAX_WAITING_A_KEY) {
                send(link, new NodeMessage.Rejected(call, "too many calls are already waiting"));
            } else {
                waiting.add(caller);
                worker.call(() -> run(call, job), outcome -> {
                    waiting.remove(caller);
                    if (outcome.metDamage) {
                        ledger.onDamage(stream);
                    }
                    send(link, outcome.message);
                });
            }
        }

        private Outcome run(long call, Job job) {
            try {
                Answer answer = job.run(tables);
                return new Outcome(new NodeMessage.Reply(call, answer.body), answer.metDamage);
            } catch (SQLException | MalformedException | KestrelException e) {
                return new Outcome(
                        new NodeMessage.Rejected(call, "the database cannot be read: " + Database.explain(e)), false);
            }
        }
    }
}
