package io.kestrel.operations;

import io.kestrel.platform.Address;
import io.kestrel.platform.Link;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** The only member of a group, which has a function answer its calls. */
public final class FakeLeader implements Link.Listener {
    public final List<Member> members;
    private final Function<NodeMessage.Call, DirectBuffer> answers;

    public FakeLeader(String group, EventLoop loop, Function<NodeMessage.Call, DirectBuffer> answers)
            throws IOException {
        this.answers = answers;
        Address address = new Address("127.0.0.1", PortBlock.onePort());
        members = List.of(new Member(group + "-a", address));
        loop.call(() -> {
            loop.network().listen(address, Link.MAX_FRAME_BYTES, this);
            return address;
        });
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        NodeMessage reply = NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Call call
                ? new NodeMessage.Reply(call.call(), answers.apply(call))
                : new NodeMessage.Leadership(1, true, members);
        DirectBuffer bytes = NodeMessage.CODEC.encode(reply);
        link.send(bytes, 0, bytes.capacity());
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onClose(Link link, String cause) {}
}
