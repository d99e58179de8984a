package io.kestrel.node;

/** What a node does for its clients. */
record Duties(Requests requests, Feeds feeds, Upkeep upkeep, Detour detour) {}
