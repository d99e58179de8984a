/*
 * Publishing to Kafka with idempotent batches, under a producer ID and epoch that an aborted transaction has marked in
 * the partition. Each process is one session of some leader, who never learns that it is deposed. Kafka loses power, cuts
 * its log under open connections, loses its transaction log alone, forgets producers and runs out of epochs. Nothing that
 * is written can be taken back.
 */
#define ROOM 7
#ifndef OLDEST
#define OLDEST 1
#endif
#define RETIRED (EPOCHS + 1)    /* no session publishes under this epoch, and the next request gets a new producer ID */

typedef Record { byte producer, epoch, id, sequence }   /* ID 0 is a marker, and its sequence is 1 behind an anchor */
Record log[ROOM];
byte length;
byte remembered;                 /* the broker has forgotten the producers of the records before this one */

byte producer = 1, epoch;        /* the coordinator's */
bit marking;                     /* it has a marker on its way, and serves nobody meanwhile */

#ifdef SECOND_CONNECTION
byte staleTail;                  /* what a broker that has lost its controller still answers */
#endif
byte term = 1, successor, faults, begun;
byte connected;                  /* the set of sessions whose connections are open */
byte outdated;                   /* those that connected before the broker last cut its log */
bit consecutive = 1, deposedLeaderIsRefused = 1, notReached = 1;
#ifdef LEAN   /* Keeps scratch variables out of the state, which a breadth-first search does not allow. */
hidden
#endif
byte i, known, next, tail;

/* The partition's view of a producer is a function of its log, so a power cut takes both back together. */
inline look(who) {
    known = 0; next = 0; tail = 0;
    for (i : 0 .. ROOM - 1) {
        if
        :: i < length && i >= remembered && log[i].producer == who ->
            next = (log[i].id > 0 -> log[i].sequence + 1 : (log[i].epoch > known -> log[i].sequence : next));
            known = log[i].epoch
        :: else
        fi;
        tail = (i < length && log[i].id > 0 -> log[i].id : tail)
    }
}

inline write(who, itsEpoch, itsId, itsSequence) {
    log[length].producer = who; log[length].epoch = itsEpoch; log[length].id = itsId; log[length].sequence = itsSequence;
    length++
}

#ifdef NO_ANCHOR
#define FIRST_SEQUENCE 0
#else
#define FIRST_SEQUENCE 1
#endif

#define CONNECT 0
#define INIT 1
#define MARK 2
#define AWAIT 3
#define CONFIRM 4
#define RETIRE 5
#define READ 6
#define PUBLISH 7
#define OVER 8
#ifdef RECONNECTS
#define open 1
#else
#define open ((connected >> _pid) & 1)
#endif
#define sameLeaderEpoch (!((outdated >> _pid) & 1))
/* A batch expires within seconds of an answer in its session's leader epoch, and a cut of the log takes longer. */
#ifdef NO_EXPIRY
#define young 1
#else
#define young sameLeaderEpoch
#endif

active [SESSIONS] proctype Session() {
    byte phase, myTerm, me, myEpoch, cursor, sequence, other;
    do
    :: d_step {
        phase == CONNECT && _pid == begun ->
        begun++;
        myTerm = term; connected = connected | (1 << _pid); phase = INIT;
        printf("session %d of term %d connects\n", _pid, myTerm)
    }
    :: d_step {
        phase == INIT && !marking ->
        if
        :: epoch == RETIRED -> producer++; epoch = 1
        :: else -> epoch++
        fi;
        me = producer; myEpoch = epoch;
        printf("session %d gets producer %d, epoch %d\n", _pid, me, myEpoch);
        look(me);
#ifdef ANY_EPOCH
        phase = MARK
#else
        phase = (myEpoch > known -> MARK : INIT)
#endif
    }
    :: d_step { phase == MARK && !marking && me == producer && myEpoch == epoch -> marking = 1; phase = AWAIT }
#ifdef EARLY_TAIL
    :: d_step { phase == AWAIT && myEpoch < RETIRED -> phase = CONFIRM }
#else
    :: d_step {
        phase == AWAIT && !marking ->
        look(me);
        phase = (known != myEpoch -> OVER : (myEpoch == RETIRED -> INIT : CONFIRM))
    }
#endif
    :: d_step { phase == CONFIRM && myTerm == term -> phase = RETIRE; other = 1 }
    /* One marker at a time, for each other producer that the partition knows. */
    :: d_step {
        phase == RETIRE && length < ROOM ->
#ifndef ONE_PRODUCER
        look(other);
        if
        :: other != me && known > 0 && known < RETIRED ->
            printf("session %d retires producer %d\n", _pid, other);
            write(other, RETIRED, 0, 0)
        :: else
        fi;
#endif
        phase = (other < producer -> RETIRE : READ);
        other = (phase == READ -> 0 : other + 1)
    }
    :: d_step {
        phase == READ && sameLeaderEpoch ->
        look(me); cursor = tail; sequence = FIRST_SEQUENCE; phase = PUBLISH;
#if !defined(OVERTAKEN) && !defined(EARLY_TAIL)
        phase = (known == myEpoch -> PUBLISH : OVER);
#endif
#ifdef SECOND_CONNECTION
        cursor = (staleTail > 0 -> staleTail : tail);
#endif
        successor = (phase == PUBLISH && myTerm > successor -> myTerm : successor);
        printf("session %d reads the tail %d\n", _pid, cursor)
    }
    /* A batch arrives. It may have been sent at any time since the last, and the next may follow a refused one. */
    :: d_step {
        phase == PUBLISH && open && young && cursor < MESSAGES && length < ROOM ->
        look(me); cursor++;
        if
        :: known == 0 || (myEpoch > known && sequence == 0) || (myEpoch == known && sequence == next) ->
            printf("the partition takes ID %d from session %d\n", cursor, _pid);
            consecutive = cursor == tail + 1;
            assert(consecutive);
#ifndef ANY_TERM   /* Without expiry, a cut can take the successor's fence, and the last leader add what its successor would. */
            deposedLeaderIsRefused = myTerm >= successor;
            assert(deposedLeaderIsRefused);
#endif
            write(me, myEpoch, cursor, sequence);
#ifdef PROBE_NEW_PRODUCER
            notReached = me == 1 || sequence > FIRST_SEQUENCE || cursor == 1;
            assert(notReached)
#endif
        :: else
        fi;
        sequence++
    }
    od
}

active proctype World() {
    do
    :: d_step { term < TERMS -> term++; printf("term %d is elected\n", term) }
    :: d_step {
        marking && length < ROOM ->
        look(producer);
        if
        :: epoch >= known -> printf("the marker of epoch %d arrives\n", epoch); write(producer, epoch, 0, FIRST_SEQUENCE)
        :: else -> printf("the coordinator is stuck, and the next transactional ID is used\n"); producer++; epoch = 0
        fi;
        marking = 0
    }
#ifdef POWER_CUT
    /* Each use cuts one more record, so that several in a row cut any length. */
    :: d_step {
        faults < FAULTS && length > 0 ->
        faults++; length--; write(0, 0, 0, 0); length--; connected = 0;
        remembered = (remembered > length -> length : remembered);
        printf("a power cut leaves %d records\n", length)
    }
#endif
#ifdef SECOND_CONNECTION
    :: d_step { staleTail == 0 -> look(0); staleTail = tail; printf("a broker goes stale at ID %d\n", tail) }
#endif
#ifdef CUT_LOG
    /* The broker stays up, follows replicas that lost power, and leads again. The first fence is older than their loss. */
    :: d_step {
        faults < FAULTS && length > OLDEST ->
        faults++; length--; write(0, 0, 0, 0); length--; outdated = connected;
        printf("the broker cuts its log to %d records\n", length)
    }
#endif
#ifdef LOST_LOG
    :: d_step { faults < FAULTS && epoch > 0 -> faults++; epoch--; marking = 0; printf("the coordinator loses an epoch\n") }
    :: d_step { faults < FAULTS && epoch > 1 -> faults++; epoch--; marking = 1; printf("it repeats an old marker\n") }
    :: d_step { faults < FAULTS && !marking -> faults++; producer++; epoch = 0; printf("it loses the transactional ID\n") }
#endif
#ifdef FORGETS
    /* A broker closes an idle connection long before it forgets an idle producer. */
    :: d_step {
        faults < FAULTS && remembered < length ->
        faults++; remembered = length;
#ifndef STAYS_OPEN
        connected = 0;
#endif
        printf("the broker forgets its producers\n")
    }
#endif
    od
}
