/*
 * No offset of a Kafka topic comes to stand for a later ID than it did, although fences take offsets and tails are lost.
 * A fence takes one offset here. `due` is the sender's bookmark: how many offsets must have gone to fences before a message is written.
 */
#define OFFSETS (MESSAGES + 2 * SESSIONS)

byte end;                       /* of the topic */
byte idBefore[OFFSETS + 1];     /* the last ID before each offset */
byte leastRead[OFFSETS + 1] = MESSAGES; /* the least that a consumer who commits this offset may have read */
byte issued;                    /* the coordinator's latest epoch */
byte marked;                    /* the partition's */
byte term = 1;
byte due;
byte begun;                     /* sessions are alike, so they begin in order */
bool busy[TERMS + 1];           /* a leader has one session at a time */

inline append(messages) {
    idBefore[end + 1] = idBefore[end] + messages;
    end++;
    noLaterId = idBefore[end] <= leastRead[end];
    assert(noLaterId);
    leastRead[end] = idBefore[end]
}

inline reserve(offsets) {
#ifdef NO_RESERVE
    skip
#else
    atomic { if :: term == mine -> due = due + offsets :: else -> goto over fi }
#endif
}

inline mark(offsets, unreserved) {
#ifdef RESERVE_FIRST
    reserve(unreserved);
    atomic { issued++; epoch = issued };
#else
    atomic { issued++; epoch = issued };
    reserve(unreserved);
#endif
    atomic {
        if :: epoch == issued :: goto over fi;
        marked = epoch;
        for (i : 1 .. offsets) { append(0) };
        own = end
    }
}

active [SESSIONS] proctype session() {
    byte mine, epoch, own, fences, lacking, i;
    bool noLaterId;
end_waiting:
    atomic { begun == _pid && !busy[term] -> begun++; mine = term; busy[mine] = true };
    mark(1, 1);
    atomic { if :: marked == epoch && end == own -> fences = end - idBefore[end] :: else -> goto over fi };
    atomic {
        if
        :: term != mine -> goto over
        :: term == mine && fences < due -> lacking = due - fences
        :: else -> due = fences
        fi
    };
    if
    :: lacking > 0 -> mark(lacking, 0)
    :: else ->
        do
        :: atomic { marked == epoch && end == own && idBefore[end] < MESSAGES -> append(1); own = end }
        :: break
        od
    fi;
over:
    atomic { busy[mine] = false; mine = 0; epoch = 0; own = 0; fences = 0; lacking = 0; i = 0; noLaterId = false }
}

active proctype faults() {
    byte losses;
end_faults:
    do
    :: atomic { term < TERMS -> term++ }
    :: atomic {
        losses < FAULTS && end > 0 -> losses++; marked = 0; end--;
        do :: end > 0 -> end-- :: break od
    }
    od
}
