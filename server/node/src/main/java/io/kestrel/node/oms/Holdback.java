package io.kestrel.node.oms;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Trade;
import io.kestrel.stream.intake.ResultIntake;
import io.kestrel.stream.publish.Publisher;
import java.util.List;

/**
 * Keeps trades unpublished until the bus has committed their results, which order management may have taken early, or
 * the bus may have lost since.
 *
 * @param intakes by matching group, from 1
 */
record Holdback(List<ResultIntake> intakes) implements Publisher.Gate {
    @Override
    public int bytesLet(Block trades) {
        int bytes = 0;
        Trade trade = new Trade();
        Reader message = new Reader();
        for (Reader messages = new Reader().wrap(trades.messages()); messages.nextMessage(message); ) {
            if (trade.read(message).matchingGroup > intakes.size()
                    || trade.resultId > intakes.get(trade.matchingGroup - 1).heldId()) {
                break;
            }
            bytes += 1 + (trades.messages().getByte(bytes) & 0xFF);
        }
        return bytes;
    }
}
