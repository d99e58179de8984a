package io.kestrel.operations.setup;

import io.kestrel.config.ClusterConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.GroupClaims;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.Venue;
import io.kestrel.operations.site.RecordHandover;
import io.kestrel.operations.venue.LastPrices;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Brings what the cluster's file asks for into the logs. It only adds what is missing, so it can run at any time. */
public final class Setup {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private Setup() {}

    public static void run(Cluster cluster) throws IOException {
        new LoggedGroups(cluster).requireAgreement();
        // Consumers come first: nothing trades until instruments are listed, so none of them can miss a message.
        registerConsumers(cluster);
        NewBuses buses = new NewBuses(cluster);
        buses.releaseUnusedStreams();
        new StreamStarts(cluster).open();
        Newcomers newcomers = new Newcomers(cluster);
        newcomers.startReading();
        // A matching group that has an instrument counts as having them.
        newcomers.copyRevocations();
        Venue venue = cluster.venue();
        GroupClaims.spread(venue.groups());
        venue.listNumberedInstruments(cluster.config().instruments());
        newcomers.copySettings();
        newcomers.requireSameDates();
        buses.finishSetup();
        new LastPrices(cluster).seedAfterStart();
        new SmallerShares(cluster).requireNewSharesFree();
        // Last, because a group that has its cap counts as ready for accounts.
        venue.shareSupplyCap();
        if (cluster.config().accounts() > 0) {
            venue.addAccounts(1, cluster.config().accounts(), 0);
        }
    }

    /** In a switchover they are all there, apart from the new site's ledgers, which must wait for it. */
    public static void registerConsumers(Cluster cluster) {
        if (!new RecordHandover(cluster).precedesNewLedgers(cluster.bus())) {
            registerAllConsumers(cluster);
            new RecordHandover(cluster).retireOldCursors();
        }
    }

    public static void registerAllConsumers(Cluster cluster) {
        cluster.prepareBus();
        consumers(cluster.config()).forEach(consumer -> cluster.bus().call(consumer, TIMEOUT));
    }

    /** The cluster's own consumers. */
    public static List<BusCall.Register> consumers(ClusterConfig config) {
        List<BusCall.Register> consumers = new ArrayList<>();
        for (int oms = 1; oms <= config.groups("oms"); oms++) {
            for (int matching = 1; matching <= config.groups("matching"); matching++) {
                consumers.add(new BusCall.Register(Streams.results(matching), "oms-" + oms));
            }
        }
        for (String stream : Ledgers.streams(config)) {
            Ledgers.posting(config, stream)
                    .forEach(ledger -> consumers.add(new BusCall.Register(stream, Ledgers.cursorOf(ledger.name()))));
        }
        return consumers;
    }
}
