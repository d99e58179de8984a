/*
 * Raft with nodes that return on old or empty disks. README.md explains why each abstraction is safe.
 *
 * A campaign is one attempt to lead, and goes on as the leadership if it wins. Entries form a tree, so a log is named
 * by its last entry. Both are numbered from 1 in order of creation.
 */
#define bit_(i) (1 << (i))
#define MAJORITY (NODES / 2 + 1)

#define UNUSED 0
#define PREVOTING 1
#define VOTING 2
#define LEADING 3
#define OVER 4

typedef Node {
    unsigned term : 3;
    unsigned vote : 3;      /* the campaign voted for in this term */
    unsigned tip : 3;       /* the last synced entry */
    unsigned runs : 3;      /* its own live campaign */
    unsigned before : 3;    /* while recovering: the newest entry when this incarnation began */
    unsigned admitted : 1 = 1;
    unsigned forgot : 1;    /* rolled back and not yet readmitted */
#ifdef ROLLS
    unsigned proven : 6;    /* the changes of members that greetings have shown to be committed */
    unsigned reign : 3;     /* the last leadership in its log */
    unsigned released : 3;  /* the last term in which a leader admitted it or replaced its entries */
#endif
    unsigned owned : 5;     /* every campaign that it ever ran */
    unsigned promised : 5;  /* all-member campaigns that know this incarnation */
    unsigned granted : 5;   /* votes and acks that have left the node, which no restart can call back */
    unsigned acked : 6
}
typedef Campaign {
    unsigned term : 3;
    unsigned tip : 3;
    unsigned phase : 3;
    unsigned allMember : 1;
    unsigned won : 1
}
typedef Entry {
    unsigned term : 3;
    unsigned campaign : 3;
    unsigned path : 6;      /* itself and all before it */
    unsigned committed : 1  /* by the leader that created it */
}

Node node[NODES];
Campaign campaign[5];
Entry entry[6];
byte campaigns, entries;
byte i, j, count, old; /* scratch, zero between steps */
bit committedEntrySurvives = 1, laterLeaderHoldsIt = 1, oneLeaderATerm = 1, notReached = 1;

#define me node[_pid]
#define contains(tip, e) ((entry[tip].path & bit_(e)) != 0)
#define asGood(a, b) (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && length(a) >= length(b)))

#ifdef ROLLS
/* Node 0 founds the group, and each change adds the next node. A roll's identity is the set of changes before it. */
byte changes;
byte grownBy; /* the changes that had been committed when the founder's disk went back */
bit currentMemberKeepsIt = 1;
#define ones(m) (((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1) + ((m) >> 5 & 1))
#define length(tip) ones(entry[tip].path)
#define rollOf(tip) (entry[tip].path & changes)
#define members(tip) (1 + ones(rollOf(tip)))
#define holds(tip, proof) ((rollOf(tip) & (proof)) == (proof))
#define isCurrent(k) holds(campaign[k].tip, grownBy)
/* The least that a log proves: of two changes, the first was committed. */
#define provenBy(tip) (rollOf(tip) & (members(tip) == 3 -> -rollOf(tip) : 0))
#define greeted(k) ((provenBy(campaign[k].tip) & ~me.proven) == 0)
#ifdef ANY_ROLL
#define hears(k) greeted(k)
#else
#define hears(k) (greeted(k) && holds(campaign[k].tip, me.proven | provenBy(me.tip)))
#endif
#define isOwnAddition(e) (_pid == 2 && (changes & bit_(e)))
#else
#define length(tip) (tip)
#define members(tip) NODES
#define isCurrent(k) 1
#define hears(k) 1
#define isOwnAddition(e) 0
#endif
#define everyone(k) members(campaign[k].tip)
#define majority(k) (everyone(k) / 2 + 1)
#define takesPart(k) (_pid < everyone(k) && hears(k))

#ifdef SYMMETRY
/* No field names a node, so sorting them merges the states that differ only in who is who. */
c_code {
    int byBytes(const void *a, const void *b) { return memcmp(a, b, sizeof(struct Node)); }
}
#define SORT c_code { qsort(now.node, NODES, sizeof(struct Node), byBytes); }
#else
#define SORT skip
#endif

/* The promises: a committed entry stays on some disk, and every leader of a later term holds it. */
inline checkCommitted() {
    for (j : 1 .. entries) {
        if
        :: entry[j].committed && isCurrent(entry[j].campaign) ->
            count = 0;
            for (i : 0 .. NODES - 1) { count = count + contains(node[i].tip, j) }
            committedEntrySurvives = count > 0;
            assert(committedEntrySurvives);
            for (i : 1 .. campaigns) {
                laterLeaderHoldsIt = !campaign[i].won || !isCurrent(i) || campaign[i].term < entry[j].term ||
                        contains(campaign[i].tip, j);
                assert(laterLeaderHoldsIt)
            }
        :: else
        fi
    }
}

#define forget(field, mask) for (i : 0 .. NODES - 1) { node[i].field = node[i].field & ~(mask) }
#define tally(field, index) count = 0; for (i : 0 .. NODES - 1) { count = count + ((node[i].field >> index) & 1) }

/* Replies to a campaign that is over are dropped, by their nonce or their term. */
inline stepDown() {
    if
    :: me.runs != 0 ->
        old = me.runs;
        me.runs = 0;
        campaign[old].phase = OVER;
        forget(granted, bit_(old));
        if
        :: !campaign[old].won -> forget(promised, bit_(old)); campaign[old].tip = 0; campaign[old].allMember = 0
        :: else
        fi;
        for (j : 1 .. entries) { forget(acked, (entry[j].campaign == old) << j) }
    :: else
    fi
}

inline admit(n) {
#ifdef ROLLS
    node[n].released = (node[n].admitted -> node[n].released : node[n].term);
#endif
    node[n].admitted = 1;
    node[n].forgot = 0;
    node[n].before = 0
}

inline openVote(k) {
    campaign[k].phase = VOTING;
    for (i : 0 .. NODES - 1) {
        if
        :: node[i].runs == k ->
            node[i].term = campaign[k].term;
            node[i].vote = k;
            node[i].granted = node[i].granted | bit_(k)
        :: else
        fi
    }
}

/* A pre-vote only ever holds an ordinary campaign back, so that one goes without. */
#define mayStand(t, all) (campaigns < CAMPAIGNS && t <= TERMS && t > me.term && (all || me.admitted) && _pid < members(me.tip) \
        && (t == 1 || campaign[1].term == t - 1 || campaign[2].term == t - 1 || campaign[3].term == t - 1))
inline stand(t, all) {
    stepDown();
    campaigns++;
    printf("node %d stands in term %d as campaign %d, all-member %d\n", _pid, t, campaigns, all);
    campaign[campaigns].term = t;
    campaign[campaigns].tip = me.tip;
    campaign[campaigns].allMember = all;
    campaign[campaigns].phase = PREVOTING;
    me.runs = campaigns;
    me.owned = me.owned | bit_(campaigns);
    me.promised = me.promised | (all << campaigns);
#ifdef ONE_ROUND
    openVote(campaigns)
#else
    if
    :: !all -> openVote(campaigns)
    :: else
    fi
#endif
}

#define knows(k) ((me.promised & bit_(k)) != 0)
#define sameCandidate(k) (((node[0].owned >> me.vote) & (node[0].owned >> k) | (node[1].owned >> me.vote) & (node[1].owned >> k) \
        | (node[2].owned >> me.vote) & (node[2].owned >> k) | (node[NODES - 2].owned >> me.vote) & (node[NODES - 2].owned >> k) \
        | (node[NODES - 1].owned >> me.vote) & (node[NODES - 1].owned >> k)) & 1)
#define voteIsFree(k) (me.term < campaign[k].term || (me.term == campaign[k].term && (me.vote == 0 || sameCandidate(k))))

#ifdef LENIENT_PREVOTE
#define termAllowsPrevote(k) voteIsFree(k)
#else
#define termAllowsPrevote(k) (me.term < campaign[k].term)
#endif
#define mayPrevote(k) (campaign[k].phase == PREVOTING && takesPart(k) && !knows(k) && termAllowsPrevote(k) \
        && asGood(campaign[k].tip, me.tip))
inline prevote(k) {
    printf("node %d pre-votes for campaign %d\n", _pid, k);
    me.promised = me.promised | bit_(k);
    tally(promised, k);
    if
    :: count == everyone(k) -> openVote(k)
    :: else
    fi
}

inline win(k) {
    printf("campaign %d wins term %d\n", k, campaign[k].term);
    for (i : 1 .. campaigns) {
        oneLeaderATerm = !campaign[i].won || campaign[i].term != campaign[k].term || !isCurrent(i) || !isCurrent(k);
#ifdef ONLY_ENTRIES
        oneLeaderATerm = 1;
#endif
        assert(oneLeaderATerm)
    }
#ifdef PROBE_OLD_ROLL
    notReached = isCurrent(k);
    assert(notReached);
#endif
#ifdef PROBE_LAGGING_VOTER
    notReached = campaign[k].allMember || holds(me.tip, me.proven);
    assert(notReached);
#endif
    campaign[k].won = 1;
    campaign[k].phase = LEADING;
    forget(granted, bit_(k));
    for (i : 0 .. NODES - 1) {
        if
        :: node[i].runs == k ->
#ifdef ROLLS
            node[i].reign = k;
#endif
            admit(i)
        :: else
        fi
    }
    checkCommitted()
}

#if defined(ONE_ROUND) || defined(ANY_INCARNATION)
#define voteCounts(k) (campaign[k].allMember || me.admitted)
#else
#define voteCounts(k) (campaign[k].allMember -> knows(k) : me.admitted)
#endif
#define mayVote(k) (campaign[k].phase == VOTING && takesPart(k) && !(me.granted & bit_(k)) && voteCounts(k) && voteIsFree(k) \
        && asGood(campaign[k].tip, me.tip))
inline castVote(k) {
    printf("node %d votes for campaign %d\n", _pid, k);
    stepDown();
    me.term = campaign[k].term;
    me.vote = k;
    me.granted = me.granted | bit_(k);
    me.promised = me.promised | (campaign[k].allMember << k);
    tally(granted, k);
    if
    :: count == (campaign[k].allMember -> everyone(k) : majority(k)) -> win(k)
    :: else
    fi
}

/* The leader may send an entry before it has synced it; it then stores it like any follower. */
#define mayCreate (me.runs != 0 && campaign[me.runs].phase == LEADING && entries < ENTRIES)
inline create() {
    entries++;
    printf("node %d creates entry %d in term %d\n", _pid, entries, me.term);
    entry[entries].term = me.term;
    entry[entries].campaign = me.runs;
    entry[entries].path = entry[campaign[me.runs].tip].path | bit_(entries);
    campaign[me.runs].tip = entries
}

/* Any leader's append may arrive at any later time, even after that leader's disk is gone. */
#define ackCounts(k, e) (me.admitted && campaign[k].phase == LEADING && entry[e].campaign == k && !entry[e].committed \
        && _pid < everyone(k) && !isOwnAddition(e))
#define mayStore(k, e) (campaign[k].won && hears(k) && campaign[k].term >= me.term && contains(campaign[k].tip, e) \
        && (!contains(me.tip, e) || (ackCounts(k, e) && !(me.acked & bit_(e)))))
inline store(k, e) {
    printf("node %d stores through entry %d from campaign %d\n", _pid, e, k);
    if
    :: me.runs != k -> stepDown()
    :: else
    fi;
    me.vote = (me.term == campaign[k].term -> me.vote : 0);
    me.term = campaign[k].term;
#ifdef ROLLS
    for (j : 1 .. entries) {
        currentMemberKeepsIt = contains(me.tip, e) || !holds(me.tip, grownBy) || !entry[j].committed ||
                !contains(me.tip, j) || contains(e, j);
        assert(currentMemberKeepsIt)
    }
    me.released = (contains(me.tip, e) || me.tip == 0 || contains(e, me.tip) -> me.released : me.term);
    me.reign = (contains(me.tip, e) -> me.reign : entry[e].campaign);
#endif
    me.tip = (contains(me.tip, e) -> me.tip : e);
    for (j : 1 .. e) {
        if
        :: contains(e, j) && ackCounts(k, j) ->
            me.acked = me.acked | bit_(j);
            tally(acked, j);
            if
            :: count >= majority(k) -> printf("entry %d is committed\n", j); entry[j].committed = 1; forget(acked, bit_(j))
            :: else
            fi
        :: else
        fi
    }
    checkCommitted()
}

#ifdef CATCH_UP_ONLY
#define isFresh(e) (campaign[entry[e].campaign].phase == LEADING && campaign[entry[e].campaign].tip == e)
#else
#define isFresh(e) (e > me.before)
#endif
#define mayRejoin(e) (!me.admitted && contains(me.tip, e) && entry[e].term == me.term \
        && ((entry[e].committed && isFresh(e)) || knows(entry[e].campaign)))
inline rejoin(e) {
    printf("node %d is admitted by entry %d\n", _pid, e);
#ifdef PROBE_FRESH_ENTRY
    notReached = !me.forgot || knows(entry[e].campaign);
    assert(notReached);
#endif
#ifdef PROBE_ALL_MEMBER
    notReached = !me.forgot || entry[e].committed;
    assert(notReached);
#endif
    me.vote = entry[e].campaign;
    admit(_pid)
}

/* No witness, or one that the disk does not satisfy. */
inline restart() {
    stepDown();
    me.promised = 0;
    me.before = entries;
#ifndef NO_WITNESS
    me.admitted = 0
#endif
}

#define forgetful (node[0].forgot + node[1].forgot + node[2].forgot + (NODES > 3 -> node[NODES - 2].forgot + node[NODES - 1].forgot : 0))
#ifdef ROLLS
#define isGrowth(e) (entry[e].committed && (changes & bit_(e)) && members(e) == NODES)
#define growth(e) (isGrowth(e) -> rollOf(e) : 0)
#define grown (growth(3) | growth(4) | growth(5))
#define mayRollBack (_pid == 0 && grownBy == 0 && grown != 0)
#else
#define mayRollBack (me.term != 0 && (me.forgot || forgetful < MAJORITY - 1))
#endif
inline rollBack() {
    printf("node %d loses its disk\n", _pid);
    restart();
    me.forgot = 1;
    me.term = 0;
    me.vote = 0;
    me.tip = 0;
#ifdef ROLLS
    me.proven = 0;
    me.reign = 0;
    me.released = 0;
    grownBy = grown;
#endif
    checkCommitted()
}

#ifdef ROLLS
#define ownTip campaign[me.runs].tip
#define mayChange (mayCreate && entry[ownTip].campaign == me.runs && entry[ownTip].committed && members(ownTip) < NODES)
inline change() {
    create();
    printf("entry %d adds a member\n", entries);
    changes = changes | bit_(entries)
}

#define mayWinAlone (me.runs != 0 && campaign[me.runs].phase != LEADING && everyone(me.runs) == 1 && hears(me.runs))
inline winAlone() {
    openVote(me.runs);
    win(me.runs)
}

/* An admission is void if the node lacks a proven change, and neither its last leader nor any since its release is known. */
#define ledBefore(k, e) (contains(campaign[k].tip, e) && (entry[e].campaign == me.reign || (contains(me.tip, e) && entry[e].term >= me.released)))
#define isVouchedFor(k) (me.reign == 0 || me.released == 0 || ledBefore(k, 1) || ledBefore(k, 2) || ledBefore(k, 3) || ledBefore(k, 4) || ledBefore(k, 5))
inline greet(k) {
    printf("node %d is greeted by campaign %d\n", _pid, k);
    me.proven = me.proven | provenBy(campaign[k].tip);
#ifndef KEEPS_ADMISSION
    if
    :: me.admitted && !holds(me.tip, me.proven) && !isVouchedFor(k) -> restart()
    :: else
    fi
#endif
}
#endif

/* Clears what can no longer matter, so that equal situations are equal states. */
inline tidy() {
    for (j : 1 .. campaigns) { forget(promised, (campaign[j].won && node[i].admitted) << j) }
    i = 0; j = 0; count = 0; old = 0;
    SORT
}

#define STEP(guard, action) :: d_step { guard -> action; tidy() }
#define FOR_TERM(t) STEP(mayStand(t, 0), stand(t, 0)) STEP(mayStand(t, 1), stand(t, 1))
#define FOR_ENTRY(e) STEP(mayRejoin(e), rejoin(e)) STEP(mayStore(1, e), store(1, e)) STEP(mayStore(2, e), store(2, e)) \
        STEP(mayStore(3, e), store(3, e)) STEP(mayStore(4, e), store(4, e))
#define FOR_CAMPAIGN(k) STEP(mayPrevote(k), prevote(k)) STEP(mayVote(k), castVote(k))

active [NODES] proctype Member() {
    do
    FOR_TERM(1) FOR_TERM(2) FOR_TERM(3) FOR_TERM(4)
    FOR_CAMPAIGN(1) FOR_CAMPAIGN(2) FOR_CAMPAIGN(3) FOR_CAMPAIGN(4)
    FOR_ENTRY(1) FOR_ENTRY(2) FOR_ENTRY(3) FOR_ENTRY(4) FOR_ENTRY(5)
    STEP(mayCreate, create())
#ifdef ROLLS
    STEP(mayChange, change()) STEP(mayWinAlone, winAlone())
    STEP(!greeted(1), greet(1)) STEP(!greeted(2), greet(2)) STEP(!greeted(3), greet(3)) STEP(!greeted(4), greet(4))
#endif
    STEP(mayRollBack, rollBack())
    STEP(REBOOTS, printf("node %d reboots\n", _pid); restart())
    od
}
