package io.kestrel.protocol.shared;

/** Names one request in the whole venue, since each account has its own IDs. */
public record RequestName(int account, RequestId id) {}
