package io.kestrel.oms;

/** The rules for requests, receipts and results, as one thread applies them. */
record Clerk(RequestWork requests, Answers answers, Settlement settlement) {}
