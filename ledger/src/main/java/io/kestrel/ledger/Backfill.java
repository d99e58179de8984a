package io.kestrel.ledger;

import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import java.sql.SQLException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes straight to a stopped ledger's database, for a restore that has no bus to deliver the backup's trades. */
public final class Backfill implements AutoCloseable {
    private final TradeTable table;

    public Backfill(NodeConfig ledger, String cluster, int omsGroup) throws SQLException {
        table = TradeTable.open(Database.of(ledger), cluster, omsGroup);
    }

    public Position cursor() throws SQLException {
        return table.cursor();
    }

    /** Records a gap up to this position, unless the cursor is there already. */
    public void skipTo(Position position) throws SQLException {
        Position cursor = cursor();
        if (cursor.id() < position.id()) {
            table.skip(cursor, position);
        }
    }

    /** Posts whatever part of the block follows the cursor, which must not be before the block. */
    public void post(Block block) throws SQLException {
        Position cursor = cursor();
        if (cursor.id() >= block.last().id()) {
            return;
        }
        DirectBuffer messages = block.messages();
        int at = 0;
        for (long id = block.after().id(); id < cursor.id(); id++) {
            at += 1 + (messages.getByte(at) & 0xFF);
        }
        Block rest = new Block(cursor, block.last(), new UnsafeBuffer(messages, at, messages.capacity() - at));
        if (!rest.isIntact() || !table.post(List.of(rest))) {
            throw new SQLException(
                    "the trades through ID " + cursor.id() + " are not the backup's, or another ledger is posting");
        }
    }

    @Override
    public void close() throws SQLException {
        table.close();
    }
}
