package io.kestrel.api;

import io.kestrel.gateway.session.listing.Listed;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** The instruments by their symbols, for a thread that must not wait. */
final class Symbols {
    private static final long REFRESH_NS = 500_000_000;
    private static final long LIFE_NS = 2_000_000_000;

    private record Copy(Map<String, Listed> bySymbol, long askedNs) {}

    private final Recent<Catalogue> catalogue;
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private volatile Copy copy = new Copy(Map.of(), System.nanoTime() - LIFE_NS);

    Symbols(Recent<Catalogue> catalogue) {
        this.catalogue = catalogue;
    }

    /** {@link Listed#UNKNOWN} if it is not in the copy. */
    Listed of(String symbol) {
        return copy.bySymbol.getOrDefault(symbol, Listed.UNKNOWN);
    }

    /** Whether the copy is recent, and has an instrument under this symbol that still trades. Any copy will do for no symbol. */
    boolean isSureOf(String symbol) {
        Listed listed = of(symbol);
        return symbol.isEmpty()
                || (listed.id() != 0 && !listed.retired() && System.nanoTime() - copy.askedNs < LIFE_NS);
    }

    /** Blocks until the copy has all that was listed before a moment. Callers that wait together share one reading. */
    synchronized void catchUpWith(long momentNs) {
        if (copy.askedNs - momentNs < 0) {
            Map<String, Listed> bySymbol = new HashMap<>();
            catalogue
                    .askedAfter(momentNs)
                    .listings()
                    .values()
                    .forEach(listing -> bySymbol.put(listing.instrument().symbol(), Listed.of(listing)));
            copy = new Copy(bySymbol, momentNs);
        }
    }

    /** Keeps a copy that is in use from growing old. */
    void refreshOn(Executor worker) {
        long nowNs = System.nanoTime();
        if (nowNs - copy.askedNs > REFRESH_NS && refreshing.compareAndSet(false, true)) {
            var unused = CompletableFuture.runAsync(() -> catchUpWith(nowNs), worker)
                    .whenComplete((done, failure) -> refreshing.set(false));
        }
    }
}
