package io.kestrel.cli.common;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import java.io.IOException;

/** Keeps a command that concerns every group from succeeding with a file that lacks one. */
final class OldFiles {
    private OldFiles() {}

    static void checkBefore(String command, Cluster cluster) throws IOException {
        LoggedGroups groups = new LoggedGroups(cluster);
        switch (command) {
            case "accounts",
                    "add-instrument",
                    "backup",
                    "balances",
                    "capacity",
                    "clear-alarm",
                    "history",
                    "limits",
                    "repair-bus",
                    "seal-requests",
                    "set-time" -> groups.requireInFile();
            case "add-ledger" -> groups.requireInFileIfRunning();
            case "statement", "trace", "verify" -> groups.requireRecordedInFile();
            default -> {}
        }
    }

    /** An account that no group of the file holds may be in one that it lacks. */
    static void checkIfRefused(Cluster cluster, IllegalArgumentException refusal) {
        if (String.valueOf(refusal.getMessage()).startsWith("there is no account ")) {
            new LoggedGroups(cluster).requireInFile();
        }
    }

    /** What stops trading or shuts out a key is first done wherever it can be. */
    static void checkAfter(String command, Cluster cluster) {
        switch (command) {
            // It has waited for order management, which the check before it does not.
            case "verify" -> new LoggedGroups(cluster).requireInFile();
            case "revoke" -> new LoggedGroups(cluster).requireInFileAfterActing();
            default -> {}
        }
    }
}
