package io.kestrel.api;

import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Spares an order the trip to a replica that proves its key. Order management judges each order's key itself, so a revocation or a
 * retirement still holds at once. For any thread.
 */
final class GenuineKeys {
    private static final int MOST_KEYS = 100_000;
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

    private synchronized @Nullable Proved find(String text) {
        return proved.get(text);
    }

    /** Takes what {@link #check} gave, once that is done. */
    synchronized void keep(String text, CompletableFuture<Key> checked) {
        Proved known = proved.get(text);
        if ((known == null || known.key != checked)
                && !checked.isCompletedExceptionally()
                && checked.join().identity().scope() == Scope.TRADE) {
            proved.remove(text);
            proved.put(text, new Proved(checked, System.nanoTime()));
            if (proved.size() > MOST_KEYS) {
                proved.remove(proved.keySet().iterator().next());
            }
        }
    }
}
