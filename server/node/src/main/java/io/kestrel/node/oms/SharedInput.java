package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Shared accounts' requests on their way into the log. They pass only while batches may, and get the same tick. */
record SharedInput(CommonParts node, InputControl input, DeadlineClock clock) {
    /** Nothing waits here. The sender keeps its requests in order, and tries again. */
    void onCommand(long call, DirectBuffer command, Consumer<NodeMessage> answer) {
        var submit = (OmsCall.SubmitShared) OmsCall.CODEC.decode(command);
        if (!submit.requests().isEmpty() && !input.isOpen()) {
            answer.accept(new NodeMessage.Rejected(call, "order management takes no requests just now"));
            return;
        }
        input.onPassed(command.capacity());
        LogCommand.Submit time = clock.entryFor(new Writer(0).view());
        node.call(
                OmsCall.CODEC.encode(new OmsCall.SubmitShared(submit.requests(), time.tickMs(), time.term())),
                reply -> answer.accept(new NodeMessage.Reply(call, reply)));
    }
}
