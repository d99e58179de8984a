package io.kestrel.api;

import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.platform.real.Keys;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Spares an order the trip to a replica that proves its key. Order management judges each order's key itself, so a revocation or a
 * retirement still holds at once. For any thread.
 */
final class GenuineKeys {
    /** An entry takes under 512 bytes, so these take at most a sixteenth of the heap. */
    private static final int MOST_KEYS =
            (int) Math.min(100_000, Runtime.getRuntime().maxMemory() / 16 / 512);

    private static final long LIFE_NS = 60_000_000_000L;

    private record Proved(CompletableFuture<Key> key, long provedNs) {}

    private final KeyCheck check;
    private final Map<String, Proved> proved = new LinkedHashMap<>();

    GenuineKeys(KeyCheck check) {
        this.check = check;
    }

    CompletableFuture<Key> check(String text) {
        Proved known = find(text);
        return known != null && System.nanoTime() - known.provedNs < LIFE_NS ? known.key : check.check(text);
    }

    synchronized int keptKeys() {
        return proved.size();
    }

    private synchronized @Nullable Proved find(String text) {
        return proved.get(text);
    }

    /** Takes what {@link #check} gave, once that is done. A key is kept under its one proper text, however the caller wrote it. */
    synchronized void keep(CompletableFuture<Key> checked) {
        if (checked.isCompletedExceptionally() || checked.join().identity().scope() != Scope.TRADE) {
            return;
        }
        String text = Keys.format(checked.join());
        Proved known = proved.get(text);
        if (known == null || known.key != checked) {
            proved.remove(text);
            proved.put(text, new Proved(checked, System.nanoTime()));
            if (proved.size() > MOST_KEYS) {
                proved.remove(proved.keySet().iterator().next());
            }
        }
    }
}
