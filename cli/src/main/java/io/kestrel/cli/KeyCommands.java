package io.kestrel.cli;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give and take away access, and show who used it. */
final class KeyCommands {
    private KeyCommands() {}

    abstract static class KeyCommand extends ClusterCommand {
        @Parameters(index = "0", paramLabel = "SCOPE", description = "trade, read, publish, admin or metrics.")
        private Scope scope;

        @Parameters(
                index = "1",
                paramLabel = "SUBJECT",
                description = "An account's number for trade; otherwise a name.")
        private String subject;

        @Option(names = "--serial", paramLabel = "N", description = "Tells one subject's keys apart. Default: 1.")
        private int serial = 1;

        Identity identity() {
            if (scope == Scope.NODE) {
                throw new IllegalArgumentException("nodes make their own keys from the cluster's secret");
            }
            if (scope == Scope.TRADE && !subject.matches("[1-9][0-9]{0,7}")) {
                throw new IllegalArgumentException(
                        "a trade key's subject is an account's number, not '" + subject + "'");
            }
            return new Identity(scope, subject, serial);
        }
    }

    @Command(name = "key", description = "Print a key. The same arguments always give the same key.")
    static final class Issue extends KeyCommand {
        @Override
        void run(Cluster cluster) {
            System.out.println(Keys.format(cluster.key(identity())));
        }
    }

    @Command(
            name = "revoke",
            description = "Revoke a key for good, and end its sessions. Issue the next with a higher --serial.")
    static final class Revoke extends KeyCommand {
        @Override
        void run(Cluster cluster) throws IOException {
            if (identity().equals(LedgerProcess.KEY)) {
                throw new IllegalArgumentException("that is the key of the cluster's own ledger");
            }
            if (identity().equals(cluster.adminKey().identity())) {
                throw new IllegalArgumentException("this command is using that key; give it another with --key-file");
            }
            Identity key = identity();
            cluster.venue().changeEverywhere(new OmsChange.Revoke(key));
            if (key.scope() != Scope.TRADE) {
                new Maintenance(cluster, System.out::println).revokeOnReplicas(key);
            }
            System.out.println("the key is revoked");
        }
    }

    @Command(name = "history", description = "Print who changed what in order management, as CSV.")
    static final class History extends ClusterCommand {
        @Override
        void run(Cluster cluster) throws IOException {
            List<OmsClient> groups = cluster.venue().groups();
            try (Output out = new Output()) {
                out.row("oms_group", "number", "time", "by", "serial", "action", "error");
                for (int i = 0; i < groups.size(); i++) {
                    print(groups.get(i), i + 1, out);
                }
            }
        }

        private static void print(OmsClient group, int number, Output out) {
            long afterNumber = 0;
            for (boolean more = true; more; ) {
                var page = group.query(new OmsCall.GetAuditTrail(afterNumber), OmsReply.AuditTrail.class);
                for (OmsReply.AuditEntry entry : page.entries()) {
                    out.row(
                            number,
                            entry.number(),
                            Instant.ofEpochMilli(entry.timeMs()),
                            entry.by().subject(),
                            entry.by().serial(),
                            entry.action(),
                            entry.error());
                    afterNumber = entry.number();
                }
                more = page.more();
            }
        }
    }
}
