package io.kestrel.platform;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** What each key's holder has left unread at one port, over all its links and serials. For one thread. */
public final class Unread {
    private final Map<Identity, Set<Link>> byHolder = new HashMap<>();

    public void onOpen(Link link) {
        byHolder.computeIfAbsent(holderOf(link), unused -> Collections.newSetFromMap(new IdentityHashMap<>()))
                .add(link);
    }

    public void onClose(Link link) {
        // A link that never opened has no identity to look up.
        byHolder.values().removeIf(links -> links.remove(link) && links.isEmpty());
    }

    public long bytesOfHolder(Link link) {
        return byHolder.getOrDefault(holderOf(link), Set.of()).stream()
                .mapToLong(Link::queuedBytes)
                .sum();
    }

    private static Identity holderOf(Link link) {
        return new Identity(link.identity().scope(), link.identity().subject(), 0);
    }
}
