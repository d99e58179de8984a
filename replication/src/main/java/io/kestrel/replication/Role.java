package io.kestrel.replication;

/** What a replica is doing in its current term. Each role holds only its own data. */
sealed interface Role permits Follower, Candidate, Leader {
    void poll(long nowNs);
}
