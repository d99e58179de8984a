package io.kestrel.matching;

import java.util.Arrays;

/** The next requests of a block. They are decoded, looked up, matched and answered together, each step in its own loop. */
final class Batch {
    static final int CAPACITY = 256;

    final Item[] items = new Item[CAPACITY];
    int size;

    Batch() {
        Arrays.setAll(items, at -> new Item());
    }
}
