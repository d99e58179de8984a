package io.kestrel.cli.access;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that give and take away access, and show who used it. */
public final class KeyCommands {
    private KeyCommands() {}

    abstract static class KeyCommand extends ClusterCommand {
        @Parameters(
                index = "0",
                paramLabel = "SCOPE",
                description =
                        "trade, watch, broker, read, publish, admin or metrics; for revoke also gateway, ledger, feed or api.")
        private Scope scope;

        @Parameters(
                index = "1",
                paramLabel = "SUBJECT",
                description = "An account's number for trade and watch, FIRST-LAST for broker; otherwise a name.")
        private String subject;

        @Option(
                names = "--serial",
                paramLabel = "N",
                description =
                        "Tells one subject's keys apart. Default: key prints the first, revoke takes those known here.")
        @Nullable
        Integer serial;

        Identity identity() {

            if (scope == Scope.NODE) {
                throw new IllegalArgumentException("nodes make their own keys from the cluster's secret");
            }
            if (scope == Scope.BROKER) {
                if (AccountRange.ofSubject(subject).isEmpty()) {
                    throw new IllegalArgumentException(AccountRange.BROKERS_SUBJECT + ", not '" + subject + "'");
                }
            } else if (scope.isOfAccount() && !subject.matches("[1-9][0-9]{0,7}")) {
                throw new IllegalArgumentException("a " + scope.name().toLowerCase(Locale.ROOT)
                        + " key's subject is an account's number, not '" + subject + "'");
            }
            if (!Identity.isSubject(subject)) {
                throw new IllegalArgumentException(
                        "a key's subject is 1 to 64 letters, digits or . _ @ -, not '" + subject + "'");
            }
            if (subject.equals(Identity.RECOVERY.subject())) {
                throw new IllegalArgumentException("the name " + subject + " is the cluster's own");
            }
            return new Identity(scope, subject, serial != null ? serial : Serials.FIRST);
        }
    }

    @Command(
            name = "key",
            description = "Print a key. The same arguments give the same key, until the secret is rotated.")
    public static final class Issue extends KeyCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
            Identity identity = identity();
            if (identity.scope().isOfNode()) {
                throw new IllegalArgumentException("a node gets its key from kestrel bundle");
            }
            if (identity.scope() == Scope.READ && BusCall.isReserved(identity.subject())) {
                throw new IllegalArgumentException(
                        "the name " + identity.subject() + " is the cluster's own; choose another for a read key");
            }
            String key = Keys.format(cluster.key(identity));
            Serials.note(cluster, identity);
            System.out.println(key);
        }
    }

    @Command(
            name = "revoke",
            description =
                    "Revoke a subject's keys for good, and end their sessions. Issue the next with a higher --serial.")
    public static final class Revoke extends KeyCommand {
        @Option(
                names = "--none-elsewhere",
                description =
                        "In place of --serial: you know that no other machine has printed a key for this subject.")
        private boolean noneElsewhere;

        @Override
        public void run(Cluster cluster) throws IOException {
            Identity named = identity();
            Revocation revocation = new Revocation(
                    cluster.venue().groups(),
                    named,
                    serial != null ? List.of(serial) : Serials.printed(cluster, named));
            if (revocation.keys().contains(cluster.adminKey().identity())) {
                throw new IllegalArgumentException("this command is using that key; give it another with --key-file");
            }
            boolean resumes = Serials.beginRevoking(cluster, named);
            Maintenance replicas = new Maintenance(cluster, System.out::println);
            List<String> failures = revocation.run(
                    serial == null,
                    () -> named.scope().isOfAccount() ? List.of() : replicas.revokeOnReplicas(revocation.keys()));
            if (!failures.isEmpty()) {
                throw new KestrelException(String.join("\n", failures)
                        + "\nAny other group has revoked the key; once these can, run this again with "
                        + revocation.serials.stream()
                                .map(its -> "--serial " + its)
                                .collect(Collectors.joining(", and with ")));
            }
            if (named.reachesReplicas()) {
                Maintenance.awaitRevocationDelay();
            }
            Collection<Integer> serials = revocation.serials;
            String which = (serials.size() > 1 ? "serials " : "serial ")
                    + serials.stream().map(String::valueOf).collect(Collectors.joining(", "));
            if (serial == null && !noneElsewhere) {
                throw new KestrelException("revoked " + which
                        + ", but any other key of this subject that was printed on another machine still works; "
                        + "name each with --serial, or if there is none, run this again with --none-elsewhere");
            }
            Serials.endRevoking(cluster, named);
            if (serial == null && !revocation.isNews() && !resumes) {
                throw new KestrelException(
                        "nothing new was revoked: " + which + " had been revoked before, and no other is known here; "
                                + "name a key that was printed elsewhere with --serial");
            }
            System.out.println("the key is revoked: " + which);
        }
    }

    @Command(name = "history", description = "Print who changed what in order management, as CSV.")
    public static final class History extends ClusterCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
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
