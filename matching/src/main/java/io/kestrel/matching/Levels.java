package io.kestrel.matching;

import io.kestrel.state.Memory;
import io.kestrel.state.Table;

/** Price levels, found by a hash of side and key. Each is a list of its orders, oldest first. */
final class Levels {
    private static final int ENDS = 0;
    private static final int PLACE = 1;

    private final Table levels;
    private final Orders orders;

    Levels(Memory memory, Orders orders) {
        levels = new Table(memory, 2);
        this.orders = orders;
    }

    int find(int side, long key) {
        return levels.find(side, key);
    }

    long touch(int side, long key) {
        return levels.touch(side, key);
    }

    /** A freed level has no place. */
    boolean is(int level, int side, long key) {
        return place(level) != 0 && levels.key1(level) == side && levels.key2(level) == key;
    }

    int create(int side, long key) {
        return levels.insert(side, key);
    }

    void free(int level) {
        setPlace(level, 0);
        levels.remove(level);
    }

    int place(int level) {
        return (int) levels.get(level, PLACE);
    }

    void setPlace(int level, int place) {
        levels.set(level, PLACE, place);
    }

    int first(int level) {
        return (int) (levels.get(level, ENDS) >>> 32);
    }

    int last(int level) {
        return (int) levels.get(level, ENDS);
    }

    void append(int level, int order) {
        int last = last(level);
        orders.setPlace(order, level);
        link(level, last, order);
        link(level, order, Orders.NONE);
    }

    /** Returns whether the level is now empty. */
    boolean remove(int level, int order) {
        int ahead = orders.ahead(order);
        int behind = orders.behind(order);
        link(level, ahead, behind);
        orders.setPlace(order, 0);
        return (ahead | behind) == Orders.NONE;
    }

    private void link(int level, int ahead, int behind) {
        if (ahead == Orders.NONE) {
            levels.set(level, ENDS, (long) behind << 32 | last(level));
        } else {
            orders.setBehind(ahead, behind);
        }
        if (behind == Orders.NONE) {
            levels.set(level, ENDS, (long) first(level) << 32 | ahead);
        } else {
            orders.setAhead(behind, ahead);
        }
    }
}
