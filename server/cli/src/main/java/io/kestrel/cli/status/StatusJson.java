package io.kestrel.cli.status;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.kestrel.config.ClusterConfig;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.ClusterStatus.StreamState;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;

/** A cluster's status for programs. */
final class StatusJson {
    private StatusJson() {}

    static String of(ClusterConfig config, ClusterStatus status, Optional<StandbyStatus> standby) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = new JsonFactory().createGenerator(text).useDefaultPrettyPrinter()) {
            json.writeStartObject();
            json.writeArrayFieldStart("nodes");
            for (NodeState node : status.nodes()) {
                write(json, config, node);
            }
            if (standby.isPresent()) {
                write(json, config, standby.get().keeper());
            }
            json.writeEndArray();
            json.writeStringField("serving_site", config.sites().serving());
            if (standby.isPresent()) {
                write(json, standby.get());
            }
            json.writeArrayFieldStart("streams");
            for (StreamState stream : status.streams()) {
                write(json, stream);
            }
            json.writeEndArray();
            write(json, "differences", status.differences());
            write(json, "warnings", config.zones().warnings(config));
            json.writeEndObject();
        }
        return text + "\n";
    }

    private static void write(JsonGenerator json, ClusterConfig config, NodeState node) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", node.name());
        json.writeStringField("group", node.group());
        json.writeStringField("role", node.role());
        json.writeNumberField("term", node.term());
        json.writeObjectField("pid", node.pid() == 0 ? null : Long.valueOf(node.pid()));
        json.writeStringField("data_dir", node.config().dataDir().toString());
        json.writeStringField("address", node.config().address().toString());
        json.writeStringField("site", config.sites().of(node.config()));
        json.writeStringField("zone", config.zones().of(node.name()));
        json.writeStringField("note", node.note());
        json.writeStringField("remark", node.remark());
        NodeStatus replica = node.config().isReplica() ? node.replica() : null;
        if (replica != null) {
            json.writeStringField("leader", replica.leader());
            json.writeNumberField("last_index", replica.lastIndex());
            json.writeNumberField("commit_index", replica.commitIndex());
            json.writeNumberField("applied_index", replica.appliedIndex());
            json.writeNumberField("snapshot_index", replica.snapshotIndex());
            write(json, "alarms", replica.alarms());
            write(json, "bus_notes", replica.busNotes());
            json.writeArrayFieldStart("members");
            for (Member member : replica.members()) {
                json.writeString(member.name());
            }
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private static void write(JsonGenerator json, StandbyStatus standby) throws IOException {
        json.writeObjectFieldStart("standby");
        json.writeStringField("site", standby.site());
        json.writeBooleanField("promotable", standby.lagMs().isPresent());
        json.writeObjectField(
                "lag_ms",
                standby.lagMs().isPresent() ? Long.valueOf(standby.lagMs().getAsLong()) : null);
        write(json, "lacks", standby.lacking());
        json.writeEndObject();
    }

    private static void write(JsonGenerator json, String field, List<String> texts) throws IOException {
        json.writeArrayFieldStart(field);
        for (String text : texts) {
            json.writeString(text);
        }
        json.writeEndArray();
    }

    private static void write(JsonGenerator json, StreamState stream) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", stream.name());
        json.writeStringField("group", stream.group());
        json.writeNumberField("last_id", stream.lastId());
        json.writeNumberField("published_id", stream.publishedId());
        json.writeNumberField("consumed_id", stream.consumedId());
        json.writeNumberField("trimmed_id", stream.trimmedId());
        json.writeNumberField("held_bytes", stream.heldBytes());
        json.writeStringField("stuck", stream.stuck());
        json.writeBooleanField("consumers_known", stream.consumersKnown());
        json.writeArrayFieldStart("consumers");
        for (BusCall.Cursor cursor : stream.consumers()) {
            json.writeStartObject();
            json.writeStringField("name", cursor.consumer());
            json.writeNumberField("committed_id", cursor.id());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
