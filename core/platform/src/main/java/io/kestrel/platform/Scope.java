package io.kestrel.platform;

import java.util.Locale;

/** What a key allows. */
public enum Scope {
    /** Trade as the account that the key's subject names. */
    TRADE,
    /** Read streams and status, and move consumer cursors. */
    READ,
    /** Fence and append to streams on the bus. */
    PUBLISH,
    /** Operate the cluster and move funds. */
    ADMIN,
    /** Be a replica, which holds the cluster's secret. */
    NODE,
    /** Read metrics over HTTP. It opens no link. */
    METRICS,
    /** See the reports, balances and orders of the account that the key's subject names, beside its trader. */
    WATCH,
    /** Trade for all of the accounts in the range that the key's subject names, such as {@code 1-1000}. */
    BROKER,
    /** Submit any account's requests, and read what its trader may. */
    GATEWAY,
    /** Read the record, and move ledgers' cursors. */
    LEDGER,
    /** Read the books. */
    FEED,
    /** Read the books, the accounts and the ledgers. */
    API;

    /** As it stands in a key. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether its work is the cluster's own, which is not held to a share. */
    public boolean isInside() {
        return this == NODE || this == GATEWAY || this == LEDGER || this == FEED;
    }

    /** Whether the subject is a node of the cluster's file. */
    public boolean isOfNode() {
        return isInside() || this == API;
    }

    /** Whether the subject names accounts. Only gateways take such a key, and order management checks it at each logon. */
    public boolean isOfAccount() {
        return this == TRADE || this == WATCH || this == BROKER;
    }
}
