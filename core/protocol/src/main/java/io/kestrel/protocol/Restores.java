package io.kestrel.protocol;

import java.util.List;

/** The restores that an account's open orders have outlasted, oldest first. They tell in which generation each order was made. */
public record Restores(List<Restore> all) {
    public static final Restores NONE = new Restores(List.of());

    /** The backup's generation, and the account's last request in it. */
    public record Restore(int fromGeneration, long lastRequest) {}

    /** For an order that is, or was, open in the {@code current} generation. */
    public int generationOf(long request, int current) {
        for (Restore restore : all) {
            if (request <= restore.lastRequest) {
                return restore.fromGeneration;
            }
        }
        return current;
    }
}
