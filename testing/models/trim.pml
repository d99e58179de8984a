/*
 * Three nodes buffer a stream without syncing it, take and install snapshots, lose power and a segment, and trim. Any of
 * them may lead and refill the bus, which may lose its tail down to MARGIN behind what its consumer has committed.
 */
#define NODES 3
#define upTo(id) ((1 << (id)) - 1)                /* the set of IDs 1 to id */
#define has(set, id) (((set) >> ((id) - 1)) & 1)

typedef Node {
    byte applied;   /* the last message that its state machine has written */
    byte snapshot;  /* its valid snapshot: it can replay only what comes after */
    byte held;      /* the IDs in its buffer */
    byte synced     /* those that survive a power cut */
}
Node node[NODES];
byte tail, consumed, trimmed;
bit damaged;
byte id;
bit majorityCanProduce = 1, refillFindsMessage = 1, tailIsNotTrimmed = 1, notReached = 1;

#define me node[_pid]
#define untrimmed(last) (upTo(last) & ~upTo(trimmed))
#define anywhere (node[0].held | node[1].held | node[2].held)
#define canProduce(n, id) (id > node[n].snapshot || has(node[n].synced, id))

c_code {
    int byBytes(const void *a, const void *b) { return memcmp(a, b, sizeof(struct Node)); }
}

inline check() {
    for (id : trimmed + 1 .. MESSAGES) {
        majorityCanProduce = canProduce(0, id) + canProduce(1, id) + canProduce(2, id) >= 2;
        assert(majorityCanProduce)
    }
    id = 0;
    tailIsNotTrimmed = tail >= trimmed;
    assert(tailIsNotTrimmed);
#ifdef SYMMETRY
    c_code { qsort(now.node, NODES, sizeof(struct Node), byBytes); }
#endif
}
#define STEP(guard, action) :: d_step { guard -> action; check() }

#ifdef EARLY_SNAPSHOT
#define bufferReady(last) ((untrimmed(last) & ~me.held) == 0)
#else
#define bufferReady(last) ((untrimmed(last) & ~me.synced) == 0)
#endif
#ifdef BARE_INSTALL
#define mayInstall(from) (node[from].snapshot > me.applied)
#else
#define mayInstall(from) (node[from].snapshot > me.applied && bufferReady(node[from].snapshot))
#endif
#define INSTALL(from) STEP(mayInstall(from), me.snapshot = node[from].snapshot; me.applied = me.snapshot; \
        printf("node %d installs a snapshot at %d\n", _pid, me.snapshot))
#define FETCH(m) STEP(m > trimmed && has(anywhere, m) && !has(me.held, m), me.held = me.held | (1 << (m - 1)); \
        printf("node %d fetches ID %d from a peer\n", _pid, m))
#define DAMAGE(m) STEP(!damaged && has(me.held, m), damaged = 1; me.held = me.held & ~(1 << (m - 1)); \
        me.synced = me.synced & me.held; printf("node %d loses the segment with ID %d\n", _pid, m))

/* What it does not hold it gets from a peer, at once or after that peer has replayed its log. */
inline publish() {
    tail++;
    printf("node %d publishes ID %d\n", _pid, tail);
    refillFindsMessage = has(anywhere, tail) || tail > node[0].applied || tail > node[1].applied || tail > node[2].applied;
    assert(refillFindsMessage);
#ifdef PROBE_PEER_REFILL
    notReached = has(me.held, tail) || trimmed == 0;
    assert(notReached)
#endif
}

active [NODES] proctype Member() {
    do
    STEP(me.applied < MESSAGES, me.applied++; me.held = (me.held | (1 << (me.applied - 1))) & ~upTo(trimmed);
        printf("node %d applies ID %d\n", _pid, me.applied))
    STEP(me.synced != me.held, me.synced = me.held; printf("node %d syncs its buffer\n", _pid))
    STEP(me.snapshot < me.applied && bufferReady(me.applied), me.snapshot = me.applied;
        printf("node %d makes a snapshot at %d valid and drops its log\n", _pid, me.snapshot))
    STEP(true, me.held = me.synced; me.applied = me.snapshot; printf("node %d loses power\n", _pid))
    STEP(tail < me.applied, publish())
    INSTALL(0) INSTALL(1) INSTALL(2)
    FETCH(1) FETCH(2) FETCH(3) FETCH(4)
    DAMAGE(1) DAMAGE(2) DAMAGE(3) DAMAGE(4)
    od
}

#ifdef TRIM_PUBLISHED
#define mayTrim (trimmed + MARGIN < tail)
#else
#define mayTrim (trimmed + MARGIN < consumed)
#endif
inline trim() {
    trimmed++;
    printf("the group trims through ID %d\n", trimmed);
    for (id : 0 .. NODES - 1) {
        node[id].held = node[id].held & ~upTo(trimmed);
        node[id].synced = node[id].synced & node[id].held
    }
}

active proctype World() {
    do
    STEP(consumed < tail, consumed++; printf("the consumer commits ID %d\n", consumed))
    STEP(tail > 0 && tail + MARGIN > consumed, printf("the bus loses ID %d\n", tail); tail--)
    STEP(mayTrim, trim())
    od
}
