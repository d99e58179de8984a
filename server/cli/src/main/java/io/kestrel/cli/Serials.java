package io.kestrel.cli;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which keys a subject has. Keys are derived rather than stored, so those other than the first are noted beside the
 * cluster's secret when they are printed. The notes hold no secrets.
 */
final class Serials {
    static final int FIRST = 1;

    private Serials() {}

    static void note(Cluster cluster, Identity key) throws IOException {
        if (!printed(cluster, key).contains(key.serial())) {
            Ownership.requireFor(cluster.file());
            Files.writeString(
                    fileOf(cluster),
                    prefixOf(key) + key.serial() + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND,
                    StandardOpenOption.SYNC);
        }
    }

    /** The one that a trader of this group last logged on with, if any, wherever it was printed. */
    static List<Integer> lastUsed(OmsClient group, Identity subject) {
        if (subject.scope() != Scope.TRADE) {
            return List.of();
        }
        int number = Integer.parseInt(subject.subject());
        return group.query(new OmsCall.GetAccounts(number - 1), OmsReply.Accounts.class).accounts().stream()
                .filter(account -> account.account() == number && account.keySerial() > 0)
                .map(OmsReply.Account::keySerial)
                .toList();
    }

    /** The first, and those printed here. */
    static SortedSet<Integer> printed(Cluster cluster, Identity subject) throws IOException {
        SortedSet<Integer> serials = new TreeSet<>();
        serials.add(FIRST);
        String prefix = prefixOf(subject);
        if (Files.exists(fileOf(cluster))) {
            for (String line : Files.readAllLines(fileOf(cluster))) {
                if (line.startsWith(prefix) && line.substring(prefix.length()).matches("[0-9]{1,9}")) {
                    serials.add(Integer.parseInt(line.substring(prefix.length())));
                }
            }
        }
        return serials;
    }

    /** Returns whether an earlier run here did not finish. The next then succeeds, though {@code up} may have done the rest. */
    static boolean beginRevoking(Cluster cluster, Identity subject) {
        File mark = markOf(cluster, subject);
        try {
            return !mark.createNewFile();
        } catch (IOException unwritable) {
            // That must not keep a key alive.
            return false;
        }
    }

    static void endRevoking(Cluster cluster, Identity subject) {
        var unused = markOf(cluster, subject).delete();
    }

    private static File markOf(Cluster cluster, Identity subject) {
        String name = "revoking-" + subject.scope().name().toLowerCase(Locale.ROOT) + "-" + subject.subject();
        return cluster.file().resolveSibling(name).toFile();
    }

    private static String prefixOf(Identity key) {
        return key.scope().name().toLowerCase(Locale.ROOT) + ":" + key.subject() + ":";
    }

    private static Path fileOf(Cluster cluster) {
        return cluster.file().resolveSibling("secrets").resolve("serials");
    }
}
