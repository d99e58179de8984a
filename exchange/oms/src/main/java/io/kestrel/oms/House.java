package io.kestrel.oms;

import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * The account that takes this group's fees. It has no slot and no holdings, so a fill's fee needs no row. Fills only add to it, and
 * only transfers, queries and openings read it.
 */
final class House {
    private final LongArray byAsset;

    House(Memory memory) {
        byAsset = memory.array(0);
    }

    /** One more than the highest asset that it has had. */
    int assetLimit() {
        return byAsset.length();
    }

    long balance(int asset) {
        return asset < byAsset.length() ? byAsset.get(asset) : 0;
    }

    /** Only a withdrawal's units are negative. */
    void credit(int asset, long units) {
        byAsset.grow(asset + 1);
        byAsset.add(asset, units);
    }
}
