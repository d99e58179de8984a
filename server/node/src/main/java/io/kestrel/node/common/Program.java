package io.kestrel.node.common;

import io.kestrel.config.ClusterConfig;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.routes.Routes;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.serve.ResultRelay;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/**
 * What one kind of node does beyond what all do. A node runs one program, for order management, matching or the bus, and calls it on
 * its loop unless a method says otherwise.
 */
public interface Program extends Routes.Router {
    /** This group's streams whose IDs are seen outside the cluster. */
    List<String> visibleStreams();

    /** Sees each caller's message first. Returns whether that was the end of it. */
    boolean intercept(CallerSession session, NodeMessage message);

    /** On the leader, has a vetted command done, and answers its call as soon as that may be. */
    void onCommand(CallerSession session, long call, DirectBuffer command, Consumer<NodeMessage> answer);

    /** In each turn in which the machine is at rest. */
    void lookAtMachine(long nowNs, boolean leading);

    /** In the same turns, and before the node asks about rules: its own questions to other nodes. */
    default void survey(long nowNs) {}

    /** In each turn, before the replica takes what its peers and its disk have said. */
    default void beforeReceiving() {}

    /** In each turn, before the replica passes on what has been proposed. */
    default void beforeForwarding(long nowNs) {}

    /** Late in each of a leader's turns: sends the answers that no longer have to wait. */
    default void releaseAnswers(long nowNs) {}

    default void onLeadChanged() {}

    /** What a new leader logs before a new group's rules start. */
    default List<LogCommand> foundingCommands() {
        return List.of();
    }

    /** Comes before a new leader serves. If a life is due, it has been started. */
    default void onLeadWon() {}

    /** An operator has had this leader take its source as the date. */
    default void onTimeSet() {}

    /** The session has ended, or the lead has changed. */
    default void forget(CallerSession session) {}

    default void onGrowth(ClusterConfig grown) {}

    default void setStateBytes(long bytes) {}

    /** The cluster is one that an operator sets up and repairs. */
    default void awaitSetup() throws IOException {}

    /** Keeps traders' requests out of the log for a time. */
    default void holdInput(int millis) {}

    /** Whether a stream's sender must take no new orders, however much room this group has. */
    default boolean wantsOnlyCancels(String stream) {
        return false;
    }

    /** How much of an input stream its sender may trim, given that this group has committed it through the tail. */
    default long consumedId(String stream, long tailId) {
        return tailId;
    }

    default void onReceiptsProposed(String stream, long lastSequence) {}

    /** After a forced admission, for a machine that has its own list of revoked keys. */
    default Optional<LogCommand> revocationIfLost(LogCommand.Revoke revoke) {
        return Optional.empty();
    }

    /** The number of the list that a node's command replaces whole, if no version protects that list from a late copy. */
    default OptionalInt listReplacedBy(DirectBuffer command) {
        return OptionalInt.empty();
    }

    /** What passes a node's stream on to readers before it is committed, if anything does. */
    default Optional<ResultRelay> relayOf(String stream) {
        return Optional.empty();
    }

    /** Whether publish keys may write this stream. */
    default boolean isForGuests(String stream) {
        return false;
    }

    default boolean hasRoomForGuest(String stream, String subject) {
        return false;
    }

    /** Tells a publish key where its stream ends, as soon as that may be. */
    default void confirmToGuest(CallerSession session, NodeMessage.Tail tail) {
        session.send(tail);
    }

    /** The last ID of a stream that an outside reader may be sent. */
    default LongSupplier releasedIdOf(String stream) {
        return () -> Long.MAX_VALUE;
    }

    /** Whether another group has said that a key is revoked. Any thread may ask. */
    default boolean refuses(Identity key) {
        return false;
    }

    /** What it waits for, or empty. */
    default String trouble() {
        return "";
    }

    /** Only while the machine is at rest. */
    default List<String> alarms() {
        return List.of();
    }

    default void measure(Readings out) {}

    /** For an answer that no majority compares. If the state that it reads has a flipped bit, the node stops in its next turn. */
    default boolean isStateIntact() {
        return true;
    }

    /** How far behind the standby site is, if this node is the one that says so. */
    default long standbyLagNs() {
        return 0;
    }

    /** Whether the group may be younger than some revocations. A bus group sees to those itself. */
    default boolean mayHaveBeenAdded() {
        return false;
    }

    /** Whether such a group's machine has something that setup gives only after those revocations. */
    default boolean isSetUp() {
        return true;
    }
}
