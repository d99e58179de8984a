package io.kestrel.ledger.statement;

import java.util.function.Supplier;

/** One movement of one account's holding of one asset. The reason can be asked for only while it is being visited. */
record Entry(long timeMs, int account, int asset, long units, Supplier<Reason> reason) {
    enum Kind {
        /** What the account held when the record began. */
        BROUGHT_FORWARD,
        /** What a restore changed, against all that the record had before it. */
        RESTORE,
        FORCED_ADMISSION,
        DEPOSIT,
        BUY,
        SELL,
        WITHDRAWAL;

        /** Orders the entries of one millisecond, so that funds arrive before they are spent. */
        int rank() {
            return switch (this) {
                case BROUGHT_FORWARD, RESTORE, FORCED_ADMISSION -> 0;
                case DEPOSIT -> 1;
                case BUY, SELL -> 2;
                case WITHDRAWAL -> 3;
            };
        }
    }

    /**
     * Why funds moved. The last four fields are empty except in a trade.
     *
     * @param reference a trade's ID or a transfer's key
     * @param order the request that entered the account's order
     */
    record Reason(Kind kind, String reference, String instrument, String price, String quantity, String order) {
        Reason(Kind kind, String reference) {
            this(kind, reference, "", "", "", "");
        }
    }

    /** Orders holdings by account, then asset. */
    static long holding(int account, int asset) {
        return (long) account << Integer.SIZE | asset;
    }

    static int account(long holding) {
        return (int) (holding >>> Integer.SIZE);
    }

    static int asset(long holding) {
        return (int) holding;
    }
}
