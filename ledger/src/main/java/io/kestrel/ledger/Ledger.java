package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Bus;
import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** The ledger process: posts every trades stream, each on a worker of its own, and answers for its progress. */
public final class Ledger {
    private static final int MAX_REQUEST_BYTES = 1 << 10;
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_QUEUED_AUDITS = 64;

    private final Platform platform;
    private final ClusterConfig config;
    private final String name;

    private final Database database;
    private final Worker auditor;
    private final Predicate<Identity> revoked;
    private final Map<String, Poster.Progress> progress = new LinkedHashMap<>();
    private int queuedAudits;

    /** Listens and starts posting. Call it on the loop. */
    public Ledger(Platform platform, ClusterConfig config, String name, Bus bus, Predicate<Identity> revoked) {
        this.platform = platform;
        this.revoked = revoked;
        this.config = config;
        this.name = name;
        this.database = Database.of(config.node(name));
        this.auditor = platform.worker("audit");
        platform.network().listen(config.node(name).address(), MAX_REQUEST_BYTES, new Requests());
        onGrowth(config, bus);
    }

    /** Starts posting the streams that the file gives this ledger, and that it does not post yet. */
    public void onGrowth(ClusterConfig grown, Bus bus) {
        for (int group = 1; group <= grown.groups("oms"); group++) {
            String stream = Streams.trades(group);
            if (grown.placement().isPostedBy(stream, name) && !progress.containsKey(stream)) {
                progress.put(stream, new Poster.Progress(Position.START, "opening the database"));
                keepPosting(stream, platform.worker(stream), new Poster(database, bus, config.id(), group));
            }
        }
    }

    public NodeStatus status() {
        Epoch none = new Epoch(config.id(), config.generation(), 0);
        List<NodeStatus.Input> cursors = new ArrayList<>();
        List<String> troubles = new ArrayList<>();
        progress.forEach((stream, now) -> {
            cursors.add(new NodeStatus.Input(stream, now.cursor(), none, 0));
            if (!now.trouble().isEmpty()) {
                troubles.add(stream + ": " + now.trouble());
            }
        });
        return new NodeStatus(
                name, "serving", 0, "", String.join("; ", troubles), List.of(), 0, 0, 0, 0, 0, List.of(), cursors);
    }

    public void measure(Readings out) {
        out.add(Metric.QUEUE_ITEMS, "audits", queuedAudits);
        progress.forEach((stream, now) -> {
            out.readyIf(now.trouble().isEmpty());
            out.add(Metric.STREAM_RECEIVED_ID, stream, now.cursor().id());
            out.add(Metric.STREAM_STUCK, stream, !now.trouble().isEmpty());
        });
    }

    private void keepPosting(String stream, Worker worker, Poster poster) {
        worker.call(poster::step, now -> {
            Poster.Progress before = requireNonNull(progress.put(stream, now));
            if (!now.trouble().equals(before.trouble())) {
                platform.log(stream + " at ID " + now.cursor().id() + ": "
                        + (now.trouble().isEmpty() ? "posting" : now.trouble()));
            }
            keepPosting(stream, worker, poster);
        });
    }

    private NodeMessage audit(long call, int omsGroup) {
        try (TradeTable table = TradeTable.open(database, config.id(), omsGroup)) {
            return new NodeMessage.Reply(call, Audit.CODEC.encode(table.audit()));
        } catch (SQLException e) {
            return new NodeMessage.Rejected(call, "the database cannot be read: " + e.getMessage());
        }
    }

    private final class Requests implements Link.Listener {
        @Override
        public void onOpen(Link link) {
            if (link.identity().scope() == Scope.TRADE) {
                link.close();
            }
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            NodeMessage request = NodeMessage.CODEC.decode(frame);
            if (revoked.test(link.identity())) {
                send(link, new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, "refused: this key is revoked"));
                link.close();
            } else if (request instanceof NodeMessage.GetStatus) {
                send(link, new NodeMessage.Status(status()));
            } else if (request instanceof NodeMessage.Call call) {
                onAudit(link, call.call(), Audit.Query.CODEC.decode(call.body()).omsGroup());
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
        public void onClose(Link link, String cause) {}

        private void onAudit(Link link, long call, int omsGroup) {
            if (!progress.containsKey(Streams.trades(omsGroup))) {
                send(link, new NodeMessage.Rejected(call, "the ledger does not post " + Streams.trades(omsGroup)));
            } else if (queuedAudits == MAX_QUEUED_AUDITS) {
                send(link, new NodeMessage.Rejected(call, MAX_QUEUED_AUDITS + " audits are already waiting"));
            } else {
                queuedAudits++;
                auditor.call(() -> audit(call, omsGroup), answer -> {
                    queuedAudits--;
                    send(link, answer);
                });
            }
        }

        private void send(Link link, NodeMessage message) {
            if (link.queuedBytes() > MAX_QUEUED_BYTES) {
                link.close();
            } else {
                link.send(NodeMessage.CODEC.encode(message));
            }
        }
    }
}
