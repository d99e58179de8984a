package io.kestrel.matching.rules;

import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What each instrument may do. Instrument 0 stands for all of the group's, and the stricter state applies. A state's version is
 * the sequence at which it was set.
 *
 * <p>Any order-management group may ask for a change, and may have been away since it asked. So a change is dropped if it would
 * undo one that its sender had not seen. A group's own changes come in order, and count as seen. But a restriction is dropped only
 * if it is a copy of one that has been applied. Nothing here can tell whether a new one was asked for before an easing or after it.
 *
 * <p>A resume counts as an easing even where the books are open: the halt that it ends may be on its way, or may have closed only
 * some group's admission.
 */
@SuppressWarnings("EnumOrdinal") // Stored as on the wire.
public final class BookStates {
    private static final TradingState[] STATES = TradingState.values();

    private static final int STATE = 0;
    private static final int VERSION = 1;
    private static final int SET_BY = 2;
    /** The last version that came from another group than {@link #SET_BY}, or 0 if it left nothing to ease. */
    private static final int OTHERS_VERSION = 3;

    private static final int EASED_VERSION = 4;
    private static final int EASED_BY = 5;
    private static final int FIELDS = 6;

    /** At most a row for each listed instrument. None is removed, so they are numbered from 1. */
    private final Table rows;

    private final LongArray restricted;

    /** How many commands have been remembered, and then a ring of the latest. */
    private final LongArray commands;

    public BookStates(Memory memory) {
        rows = new Table(memory, FIELDS);
        restricted = memory.array(1);
        commands = memory.array(1);
    }

    boolean restrictsAny() {
        return restricted.get(0) > 0;
    }

    /** Whether an order may neither trade nor rest. */
    boolean bars(int instrument) {
        return stateOf(0) != TradingState.OPEN || stateOf(instrument) != TradingState.OPEN;
    }

    public TradingState applying(int instrument) {
        return stateOf(0).stricter(stateOf(instrument));
    }

    public boolean hasEverChanged() {
        return rows.size() > 0;
    }

    /** Those that have ever been given a state. */
    public IntStream instruments() {
        return IntStream.rangeClosed(1, rows.size())
                .map(row -> (int) rows.key1(row))
                .filter(instrument -> instrument != 0);
    }

    /** The instruments whose last change came from another group. */
    public IntStream setByOthers(int omsGroup) {
        return IntStream.rangeClosed(1, rows.size())
                .filter(row -> rows.get(row, SET_BY) != omsGroup)
                .map(row -> (int) rows.key1(row));
    }

    public Notice.State describe(int instrument, long answers) {
        return new Notice.State(
                instrument,
                stateOf(instrument),
                rows.get(rows.find(instrument, 0), VERSION),
                answers,
                List.of(),
                List.of(),
                List.of());
    }

    /** Returns whether there is a new version. */
    public boolean set(Directive.SetState wish, int omsGroup, long sequence) {
        int row = rows.find(wish.instrument(), 0);
        TradingState before = stateOf(wish.instrument());
        boolean resumes = wish.state() == TradingState.OPEN;
        boolean eases = resumes || before.isStricterThan(wish.state());
        boolean isCopy = isKnown(wish.command());
        long mustHaveSeen;
        if (eases) {
            mustHaveSeen = rows.get(row, rows.get(row, SET_BY) == omsGroup ? OTHERS_VERSION : VERSION);
        } else {
            mustHaveSeen = isCopy && rows.get(row, EASED_BY) != omsGroup ? rows.get(row, EASED_VERSION) : 0;
        }
        boolean informed = wish.seenVersion() >= mustHaveSeen;
        // A resume of open books undoes nothing here, and its sender will take it as made, so the others must hear of
        // it.
        if (!informed && !(resumes && before == TradingState.OPEN)) {
            return false;
        }
        row = write(wish.instrument(), wish.state(), omsGroup, sequence);
        if (eases && informed) {
            rows.set(row, EASED_VERSION, sequence);
            rows.set(row, EASED_BY, omsGroup);
        }
        if (!isCopy && wish.command() != Directive.SetState.ALONE) {
            remember(wish.command());
        }
        return true;
    }

    private boolean isKnown(long command) {
        return command == Directive.SetState.PASSED_ON
                || IntStream.range(1, commands.length()).anyMatch(at -> commands.get(at) == command);
    }

    private void remember(long command) {
        int at = 1 + (int) (commands.get(0) % Directive.SetState.KEPT_COMMANDS);
        commands.grow(at + 1);
        commands.set(at, command);
        commands.add(0, 1);
    }

    /** Returns whether there is a new version. */
    public boolean restrict(Directive.Restrict wish, int omsGroup, long sequence) {
        if (wish.onlyAsks()) {
            return false;
        }
        write(wish.instrument(), wish.state().stricter(stateOf(wish.instrument())), omsGroup, sequence);
        return true;
    }

    /** A restriction that is repeated gets a new version too, so that an easing which is still on its way cannot undo it. */
    private int write(int instrument, TradingState state, int omsGroup, long sequence) {
        TradingState before = stateOf(instrument);
        int row = rows.findOrInsert(instrument, 0);
        if (rows.get(row, SET_BY) != omsGroup) {
            rows.set(row, OTHERS_VERSION, before == TradingState.OPEN ? 0 : rows.get(row, VERSION));
            rows.set(row, SET_BY, omsGroup);
        }
        rows.set(row, STATE, state.ordinal());
        rows.set(row, VERSION, sequence);
        restricted.add(0, (before == TradingState.OPEN ? 1 : 0) - (state == TradingState.OPEN ? 1 : 0));
        return row;
    }

    private TradingState stateOf(int instrument) {
        return STATES[(int) rows.get(rows.find(instrument, 0), STATE)];
    }
}
