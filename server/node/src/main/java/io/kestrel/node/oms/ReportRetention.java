package io.kestrel.node.oms;

import io.kestrel.config.Tuning;
import io.kestrel.node.common.CommonParts;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Which reports are kept. One broker has the share of many accounts, and would push everybody's out within a minute. So a group that a
 * broker can reach also keeps the young ones, as far as its disks have room to spare. Another group's broker reaches it through fills,
 * and no group knows the others' brokers. See journal/bug-d4-one-key-pushes-reports-out.md.
 */
final class ReportRetention {
    private static final long YOUNG_NS = TimeUnit.MINUTES.toNanos(15);
    private static final long NOTE_EVERY_NS = TimeUnit.SECONDS.toNanos(1);

    private record End(long id, long seenNs) {}

    private final CommonParts node;
    private final MessageBuffer reports;
    private final Deque<End> ends = new ArrayDeque<>();

    /** Whatever is beyond it may be young. */
    private long oldId;

    /** It stays lowered, or a small disk would run short again and again. */
    private long roomBytes = Long.MAX_VALUE;

    private boolean hasBrokers = true;

    ReportRetention(CommonParts node, MessageBuffer reports) {
        this.node = node;
        this.reports = reports;
    }

    /** Every member does it, so that a later leader knows the ages too. */
    void poll(boolean hasHadBrokers, long nowNs) {
        hasBrokers = hasHadBrokers;
        if (ends.isEmpty() || nowNs - ends.getLast().seenNs >= NOTE_EVERY_NS) {
            ends.add(new End(reports.lastId(), nowNs));
            while (nowNs - ends.getFirst().seenNs >= YOUNG_NS) {
                oldId = ends.remove().id;
            }
        }
    }

    long unneededId() {
        Tuning tuning = node.routes().config().tuning();
        long bySizeId = reports.trimKeeping(tuning.reportRetentionBytes());
        if (bySizeId <= oldId || (!hasBrokers && node.routes().config().groups("oms") == 1)) {
            return bySizeId;
        }
        long heldBytes = reports.heldBytes();
        if (node.pressures().isAnyDiskShort()) {
            roomBytes = heldBytes > 2 * tuning.reportRetentionBytes() ? heldBytes / 2 : roomBytes;
            return bySizeId;
        }
        long spareBytes = heldBytes / 2 + node.pressures().spareDiskBytes() / 2;
        long byRoomId = reports.trimKeeping(Math.min(tuning.mostReportBytes(), Math.min(roomBytes, spareBytes)));
        return Math.min(bySizeId, Math.max(oldId, byRoomId));
    }
}
