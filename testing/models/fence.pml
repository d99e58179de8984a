/*
 * Successive leaders of one group publish its committed messages to a receiver. A deposed leader never finds out, and
 * requests are delayed, reordered and lost. With KAFKA the receiver knows neither terms nor previous IDs: the last
 * fence to arrive wins, and a publisher confirms its leadership after its fence.
 */
#define IDLE 0
#define FENCING 1
#define CONFIRMING 2
#define READING 3
#define PUBLISHING 4

byte term = 1;       /* the newest elected leader */
byte fenced;         /* the receiver's fence: a term, or for Kafka a count of fences */
byte tail;           /* the receiver holds IDs 1 to tail */
byte successor;      /* the newest term that has been given a tail to publish from */
byte retries;
bit consecutive = 1, deposedLeaderIsRefused = 1, tailIsFinal = 1, notReached = 1;

/* Appends on their way: for each term and attempt, the IDs sent and the epoch that they carry. */
typedef Attempt { byte ids, epoch }
Attempt wire[TERMS * (RETRIES + 1)];
#define slot(a) wire[_pid * (RETRIES + 1) + a]
#define myTerm (_pid + 1)

inline readTail() {
    printf("term %d reads the tail %d\n", myTerm, tail);
    cursor = tail
}

inline startPublishing() {
    phase = PUBLISHING;
    successor = (successor > myTerm -> successor : myTerm);
#ifndef KAFKA
    /* Only its own earlier attempts, or a later leader, may have moved the tail. */
    tailIsFinal = cursor == tail || attempt > 0 || fenced > myTerm;
    assert(tailIsFinal)
#endif
}

inline arrive(a, id) {
    slot(a).ids = slot(a).ids & ~(1 << id);
    if
#if defined(NO_FENCE)
    :: id == tail + 1 ->
#elif defined(KAFKA)
    :: slot(a).epoch == fenced ->
#else
    :: slot(a).epoch == fenced && id == tail + 1 ->
#endif
        printf("the receiver takes ID %d from term %d\n", id, myTerm);
        consecutive = id == tail + 1;
        assert(consecutive);
        deposedLeaderIsRefused = myTerm >= successor;
        assert(deposedLeaderIsRefused);
        tail++;
#ifdef PROBE_REFILL
        notReached = tail < MESSAGES || myTerm < TERMS || a == 0;
        assert(notReached);
#endif
    :: else
    fi
}

#ifdef KAFKA
/* One producer's records stay in order, so none is written after an earlier one was lost. */
#define mayArrive(ids, id) ((ids & ((2 << id) - 1)) == 1 << id)
#else
#define mayArrive(ids, id) (ids & (1 << id))
#endif
#define ARRIVE(a, id) :: d_step { a <= attempt && mayArrive(slot(a).ids, id) -> arrive(a, id) }
#define ARRIVALS(a) ARRIVE(a, 1) ARRIVE(a, 2) ARRIVE(a, 3) ARRIVE(a, 4)

active [TERMS] proctype Publisher() {
    byte phase, cursor, attempt;
    do
    :: d_step { myTerm == term + 1 -> term++; printf("term %d is elected\n", myTerm) }
    :: d_step {
        myTerm <= term && phase == IDLE ->
        phase = FENCING;
#ifdef TAIL_FIRST
        readTail()
#endif
    }
    :: d_step {
#ifdef KAFKA
        phase == FENCING -> fenced++; phase = CONFIRMING;
#else
        phase == FENCING && myTerm >= fenced -> fenced = myTerm;
#endif
        printf("the receiver commits the fence of term %d\n", myTerm);
        slot(attempt).epoch = fenced;
#ifndef KAFKA
#ifndef TAIL_FIRST
        readTail();
#endif
        startPublishing()
#endif
    }
#ifdef KAFKA
#ifdef NO_CONFIRMATION
    :: d_step { phase == CONFIRMING -> phase = READING }
#else
    :: d_step { phase == CONFIRMING && myTerm == term -> phase = READING }
#endif
    :: d_step {
        phase == READING ->
#ifndef TAIL_FIRST
        readTail();
#endif
        startPublishing()
    }
#endif
    /* Refill and live output are this one cursor. */
    :: d_step {
        phase == PUBLISHING && cursor < MESSAGES ->
        cursor++;
        printf("term %d sends ID %d\n", myTerm, cursor);
        slot(attempt).ids = slot(attempt).ids | (1 << cursor)
    }
    :: d_step {
        phase != IDLE && retries < RETRIES ->
        printf("term %d times out or is refused, and starts again\n", myTerm);
        retries++; attempt++; phase = IDLE; cursor = 0
    }
    ARRIVALS(0) ARRIVALS(1) ARRIVALS(2)
    od
}
