package io.kestrel.oms;

import static io.kestrel.oms.RefusedException.refuseIf;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.OmsReply;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Deposits and withdrawals, their idempotency keys, and the supply cap that keeps every balance from overflowing. */
final class Treasury {
    /** Keys are never forgotten, so new ones are refused after this many. One key covers a whole call. */
    static final int MAX_KEYS = 10_000_000;

    private static final int MAX_KEY_CHARS = 128;
    private static final Codec<Transfer> TRANSFER = Codec.of(Transfer.class);
    private static final int CONTENT = 0;
    private static final int AUDIT_INDEX = 1;

    private final OmsState state;
    /** By asset, deposits less withdrawals. Negative if funds that came from other groups were withdrawn here. */
    private final LongArray deposited;

    private final Table keys;

    Treasury(OmsState state) {
        this.state = state;
        deposited = state.memory.array(1);
        keys = new Table(state.memory, 2);
    }

    /** One more than the highest asset that was ever transferred. */
    int assetLimit() {
        return deposited.length();
    }

    long deposited(int asset) {
        return asset < deposited.length() ? deposited.get(asset) : 0;
    }

    void setSupplyCap(long cap) {
        refuseIf(cap < 0, "the supply cap is negative");
        for (int asset = 0; asset < deposited.length(); asset++) {
            if (deposited(asset) > cap) {
                throw new RefusedException(deposited(asset) + " of asset " + asset + " is deposited, more than " + cap);
            }
        }
        state.venue.set(Venue.SUPPLY_CAP, cap);
    }

    /** The reply that a transfer with this key and content has had, if any. */
    Optional<OmsReply> earlierReply(Transfer transfer) {
        int row = Fingerprint.of(transfer.key()).findIn(keys);
        if (row == Pool.NONE || keys.get(row, CONTENT) != content(transfer)) {
            return Optional.empty();
        }
        String error = state.auditTrail.get((int) keys.get(row, AUDIT_INDEX)).error();
        return Optional.of(error.isEmpty() ? new OmsReply.Done(true) : new OmsReply.Failed(error));
    }

    /**
     * Applies a transfer that has no earlier reply. Its outcome must be the audit trail's next entry. A refusal uses the
     * key too, or a delayed copy could take effect after its sender was told that it had not.
     */
    List<Change.Event> transfer(Transfer transfer) {
        int keyChars = transfer.key().length();
        refuseIf(
                keyChars < 1 || keyChars > MAX_KEY_CHARS,
                "a transfer's key must have 1 to " + MAX_KEY_CHARS + " characters");
        refuseIf(
                state.venue.hasRules2() && transfer.key().getBytes(UTF_8).length > Change.MAX_NAME_BYTES,
                "a transfer's key has at most " + Change.MAX_NAME_BYTES + " bytes of UTF-8");
        Fingerprint key = Fingerprint.of(transfer.key());
        refuseIf(key.findIn(keys) != Pool.NONE, "this key was used for a transfer with other content");
        refuseIf(keys.size() >= MAX_KEYS, "this group holds its limit of " + MAX_KEYS + " transfer keys");
        int row = key.insertInto(keys);
        keys.set(row, CONTENT, content(transfer));
        keys.set(row, AUDIT_INDEX, state.auditTrail.size());
        rehearse(transfer.movements());
        state.holdings.raiseVersion();
        List<Change.Event> moved = new ArrayList<>();
        for (Movement movement : transfer.movements()) {
            int holding = state.holdings.open(state.accounts.open(movement.account()), movement.asset());
            state.holdings.credit(holding, movement.amount());
            deposited.grow(movement.asset() + 1);
            deposited.add(movement.asset(), movement.amount());
            moved.add(new Change.Transferred(
                    transfer.key(),
                    moved.size(),
                    transfer.movements().size(),
                    movement.account(),
                    movement.asset(),
                    movement.amount()));
        }
        return moved;
    }

    /** Runs through the movements on scratch copies, so that a transfer is refused before any of it is applied. */
    private void rehearse(List<Movement> movements) {
        record Holding(int account, int asset) {}
        Map<Holding, Long> balances = new HashMap<>();
        Map<Integer, Long> supplies = new HashMap<>();
        for (Movement movement : movements) {
            int slot = state.accounts.slot(movement.account());
            int asset = movement.asset();
            long amount = movement.amount();
            check(state.accounts.isPlaced(movement.account()), movement, "the account is not in this group");
            check(isKnown(asset), movement, "the asset is unknown");
            Holding holding = new Holding(movement.account(), asset);
            long available = balances.getOrDefault(holding, state.holdings.available(state.holdings.find(slot, asset)));
            long supply = supplies.getOrDefault(asset, deposited(asset));
            if (amount < 0) {
                check(!state.accounts.has(slot, Accounts.STOPPED), movement, "the account is stopped");
                check(available + amount >= 0, movement, "insufficient funds");
            } else {
                boolean fits = supply <= state.venue.get(Venue.SUPPLY_CAP) - amount && available + amount >= 0;
                check(fits, movement, "it would pass the supply cap");
            }
            balances.put(holding, available + amount);
            supplies.put(asset, supply + amount);
        }
    }

    private boolean isKnown(int asset) {
        return asset == Holdings.CASH
                || (state.venue.hasRules2() ? state.assets.has(asset) : state.venue.matchingGroup(asset) != 0);
    }

    private static void check(boolean right, Movement movement, String cause) {
        if (!right) {
            throw new RefusedException("cannot move " + describe(movement) + ": " + cause);
        }
    }

    static String describe(Movement movement) {
        return movement.amount() + " of asset " + movement.asset() + " for account " + movement.account();
    }

    private static long content(Transfer transfer) {
        return Fingerprint.of(TRANSFER.encode(transfer, 1)).high();
    }
}
