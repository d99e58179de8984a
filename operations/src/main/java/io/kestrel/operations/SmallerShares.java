package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.List;

/**
 * Order-management groups share the supply of each asset and the memory of matching, so one more group leaves less to each.
 * A group cannot be removed, so this is asked before it is added.
 */
final class SmallerShares {
    private final List<OmsClient> groups;

    SmallerShares(Cluster cluster) {
        groups = cluster.venue().groups();
    }

    /** Fails if a group holds more than its share would be. */
    void requireRoom() {
        for (int number = 1; number <= groups.size(); number++) {
            requireSupplyFits(number);
            requireOrdersFit(number);
        }
    }

    private void requireSupplyFits(int number) {
        long cap = Long.MAX_VALUE / (groups.size() + 1);
        OmsCall.GetTotals next = new OmsCall.GetTotals(0, 0);
        for (boolean more = true; more; ) {
            OmsReply.Totals page = groups.get(number - 1).query(next, OmsReply.Totals.class);
            for (OmsReply.AssetTotal total : page.assets()) {
                require(number, total.deposited(), "units of asset " + total.asset(), cap);
            }
            next = page.next();
            more = page.more();
        }
    }

    private void requireOrdersFit(int number) {
        OmsReply.Capacities capacities =
                groups.get(number - 1).query(new OmsCall.GetCapacities(), OmsReply.Capacities.class);
        long room = capacities.memory().matchingOrders();
        for (OmsReply.TableUse use : capacities.tables()) {
            if (use.table() == Capacity.OPEN_ORDERS && room != 0) {
                require(number, use.used(), "open orders", room * groups.size() / (groups.size() + 1));
            }
        }
    }

    private static void require(int number, long held, String what, long share) {
        if (held > share) {
            throw new KestrelException("oms-" + number + " holds " + held + " " + what
                    + ", and beside one more group could hold only " + share + "; nothing was changed");
        }
    }
}
