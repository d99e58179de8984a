package io.kestrel.api;

import static io.kestrel.api.ApiRoute.Access.CONSUMER;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.kestrel.client.BrokenStreamException;
import io.kestrel.client.Bus;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.platform.Key;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a registered consumer does with its read key: it finds its streams, reads them, and commits its place. */
final class StreamCalls {
    private static final int MOST_MESSAGES = 5_000;
    private static final int USUAL_WAIT_MS = 5_000;
    private static final int MOST_WAIT_MS = 20_000;

    private final Supplier<Backend> backend;

    StreamCalls(Supplier<Backend> backend) {
        this.backend = backend;
    }

    List<ApiRoute> routes() {
        return List.of(
                ApiRoute.get("/v1/streams", CONSUMER, (caller, fields) -> new Call(backend.get(), caller).streams()),
                ApiRoute.get(
                                "/v1/messages",
                                CONSUMER,
                                (caller, fields) -> new Call(backend.get(), caller).read(fields),
                                "stream",
                                "after",
                                "limit",
                                "wait_ms")
                        .in((caller, fields) -> served(fields.text("stream"))),
                ApiRoute.post(
                                "/v1/commit",
                                CONSUMER,
                                (caller, fields) -> new Call(backend.get(), caller).commit(fields),
                                "next",
                                "id")
                        .in((caller, fields) -> served(StreamPlace.of(fields, "next").stream())));
    }

    private String served(String stream) {
        List<String> streams = streamsOf(backend.get());
        if (!streams.contains(stream)) {
            throw new Refusal(
                    404, "this API serves " + String.join(", ", streams) + ", and no stream " + Refusal.quoted(stream));
        }
        return stream;
    }

    private static List<String> streamsOf(Backend backend) {
        return backend.cluster.config().publishedStreams().stream()
                .filter(stream -> !Streams.kind(stream).equals("changes"))
                .toList();
    }

    private static final class Call {
        private final Backend backend;
        private final Key key;
        private final String name;

        /** Kafka knows nothing of keys, so whatever the built-in bus would refuse must be refused here. */
        Call(Backend backend, @Nullable Key caller) {
            this.backend = backend;
            key = requireNonNull(caller);
            name = key.identity().subject();
            if (BusCall.isReserved(name) || BusHolds.isHold(name)) {
                throw new Refusal(403, "the name " + name + " is the cluster's own; use a read key of another name");
            }
            requireUnrevoked();
        }

        JsonNode streams() {
            ObjectNode out = JsonNodeFactory.instance.objectNode().put("consumer", name);
            ArrayNode list = out.putArray("streams");
            for (String stream : streamsOf(backend)) {
                BusCall.Cursors held = describe(stream);
                ObjectNode row = list.addObject()
                        .put("stream", stream)
                        .put("trimmed_id", Long.toString(held.trimmed().id()))
                        .put("last_id", Long.toString(held.tail().id()));
                committedIn(held).ifPresent(id -> row.put("committed_id", id));
            }
            // Afterwards, since a group may be added meanwhile.
            new LoggedGroups(backend.cluster).requireInFile(Backend.TIMEOUT);
            return out;
        }

        JsonNode read(CallFields fields) throws IOException {
            String stream = fields.text("stream");
            ConsumerSession.Page page;
            try {
                page = pageOf(stream, fields);
            } catch (RangeUnavailableException e) {
                throw new Refusal(410, String.valueOf(e.getMessage()))
                        .as("trimmed", true)
                        .with("trimmed_id", Long.toString(e.trimmedId()))
                        .with("last_id", Long.toString(e.lastId()));
            } catch (BrokenStreamException e) {
                throw new Refusal(409, String.valueOf(e.getMessage())).as("broken", true);
            } catch (KestrelException e) {
                throw explained(e, stream, null);
            }
            if (!page.messages().isEmpty()) {
                // The call may have waited through a revocation or a restore.
                requireUnrevoked();
                backend.learnGeneration();
            }
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("next", page.next().toString())
                    .putRawValue(
                            "messages", new RawValue(StreamJson.arrayOf(stream, page.messages(), backend::tradedIn)));
        }

        private ConsumerSession.Page pageOf(String stream, CallFields fields) throws IOException {
            int limit = (int) fields.number("limit", 1, MOST_MESSAGES, MOST_MESSAGES);
            Duration wait = Duration.ofMillis(fields.number("wait_ms", 0, MOST_WAIT_MS, USUAL_WAIT_MS));
            Optional<String> after = fields.optional("after");
            if (after.isEmpty()) {
                return sessionOn(stream).readAfterCommit(limit, wait);
            }
            if (!after.get().contains(".")) {
                long id = fields.number("after", 0, Long.MAX_VALUE);
                return sessionOn(stream).readAfter(id, limit, wait);
            }
            StreamPlace place = StreamPlace.of(fields, "after");
            if (!place.stream().equals(stream)) {
                throw new Refusal(400, "'after' is a place in " + place.stream() + ", not in " + stream);
            }
            return sessionOn(stream).readAfter(place, limit, wait);
        }

        JsonNode commit(CallFields fields) throws IOException {
            StreamPlace read = StreamPlace.of(fields, "next");
            long throughId = fields.number("id", 0, read.id(), read.id());
            BusCall.Cursors held;
            try {
                held = sessionOn(read.stream()).commit(read, throughId);
            } catch (KestrelException e) {
                throw explained(e, read.stream(), read);
            }
            return JsonNodeFactory.instance
                    .objectNode()
                    .put("stream", read.stream())
                    .put("committed_id", committedIn(held).orElseThrow(() -> notRegistered(read.stream())));
        }

        /** Only a name that an operator has registered takes up room. */
        private ConsumerSession sessionOn(String stream) throws IOException {
            ConsumerSession open = backend.consumers.find(key, stream);
            if (open == null && committedIn(describe(stream)).isEmpty()) {
                throw notRegistered(stream);
            }
            return open != null ? open : backend.consumers.open(key, stream);
        }

        /** The buses give their causes only as text, so this looks for those that a program must tell from an outage. */
        private RuntimeException explained(KestrelException failure, String stream, @Nullable StreamPlace committing) {
            requireUnrevoked();
            BusCall.Cursors held = describe(stream);
            if (committing != null && committing.registration() != held.registrationOf(name)) {
                held = backend.cluster.bus().describeConfirmed(stream, Backend.TIMEOUT);
            }
            if (committedIn(held).isEmpty()) {
                return notRegistered(stream);
            }
            if (committing != null && committing.registration() != held.registrationOf(name)) {
                return ConsumerSession.registeredAgain(name, stream);
            }
            return failure;
        }

        private Refusal notRegistered(String stream) {
            return new Refusal(
                            403,
                            name + " is not registered on " + stream
                                    + "; an operator does that with kestrel register-consumer")
                    .as("not_registered", false);
        }

        private Optional<String> committedIn(BusCall.Cursors held) {
            return held.consumers().stream()
                    .filter(cursor -> cursor.consumer().equals(name))
                    .map(cursor -> Long.toString(cursor.id()))
                    .findFirst();
        }

        /** Kafka's copy of the names may be out of date, so only a leader can say that this one is not among them. */
        private BusCall.Cursors describe(String stream) {
            Bus bus = backend.cluster.bus();
            BusCall.Cursors held = bus.call(new BusCall.Describe(stream), Backend.TIMEOUT);
            return committedIn(held).isPresent() ? held : bus.describeConfirmed(stream, Backend.TIMEOUT);
        }

        private void requireUnrevoked() {
            backend.requireUnrevoked(key, backend.venue.groups().get(0));
        }
    }
}
