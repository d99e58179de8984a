/*
 * The bus relays a result to order management before it has committed it, and both commit at once. Either may lose its
 * leader, and with it what it had not committed. Each result makes one trade. A restore starts a second generation, which
 * gives the IDs beyond the bus's tail to other content, while a bus leader that was deposed before it may still relay.
 */
byte generation = 1;
byte matched;                      /* results that matching has committed */
byte busTail, busProposed;
byte held[MESSAGES + 1];           /* by ID, the generation whose result the bus has committed */
byte strayId, strayGeneration;     /* a relayed result that is still on its way */
byte omsTail, omsProposed;
byte applied[MESSAGES + 1];        /* the same for order management's log */
byte told;                         /* what its leader has heard that the bus holds */
byte published, consumed, trimmed;
bit tradeFollowsItsResult = 1, oneContentAnId = 1, busCanBeRefilled = 1, notReached = 1;
byte id;

inline check() {
    tradeFollowsItsResult = published <= busTail;
    assert(tradeFollowsItsResult);
    busCanBeRefilled = trimmed <= busTail;
    assert(busCanBeRefilled);
    for (id : 1 .. MESSAGES) {
        oneContentAnId = id > busTail || id > omsTail || held[id] == applied[id];
        assert(oneContentAnId)
    }
    id = 0;
#ifdef PROBE_AHEAD
    notReached = omsTail <= busProposed;
    assert(notReached)
#endif
}
#define STEP(guard, action) :: d_step { guard -> action; check() }

#ifdef NO_HOLDBACK
#define publishable omsTail
#else
#define publishable (omsTail < told -> omsTail : told)
#endif
#ifdef EARLY_CURSOR
#define cursor omsTail
#else
#define cursor (omsTail < told -> omsTail : told)
#endif
#ifdef ANY_GENERATION
#define wanted(theirs) true
#else
#define wanted(theirs) (theirs == generation)
#endif

active proctype venue() {
    do
    STEP(matched < MESSAGES, matched++; printf("matching commits result %d\n", matched))
    STEP(busProposed < matched && busProposed >= trimmed, busProposed++; printf("the bus proposes %d\n", busProposed))
    STEP(busProposed > busTail, strayId = busTail + 1; strayGeneration = generation; printf("the bus relays %d\n", strayId))
    STEP(strayId > busTail && strayId < busProposed, strayId++; strayGeneration = generation; \
            printf("the bus relays %d\n", strayId))
    STEP(busProposed > busTail, busTail++; held[busTail] = generation; printf("the bus commits %d\n", busTail))
    STEP(busProposed > busTail, busProposed = busTail; printf("the bus loses its leader\n"))
    STEP(strayId == omsProposed + 1 && wanted(strayGeneration), omsProposed++; applied[omsProposed] = strayGeneration; \
            printf("order management proposes %d, relayed in generation %d\n", omsProposed, strayGeneration))
    STEP(omsProposed < busTail, omsProposed++; applied[omsProposed] = held[omsProposed]; \
            printf("order management proposes %d, from the bus's buffer\n", omsProposed))
    STEP(omsProposed > omsTail, omsTail++; printf("order management commits %d\n", omsTail))
    STEP(told < busTail, told = busTail; printf("order management hears that the bus holds %d\n", told))
#ifdef TRUSTS_ITS_LOG
    STEP(true, omsProposed = omsTail; told = omsTail; printf("order management loses its leader\n"))
#else
    STEP(true, omsProposed = omsTail; told = 0; printf("order management loses its leader\n"))
#endif
    STEP(published < publishable, published++; printf("trade %d is published\n", published))
    STEP(consumed < cursor, consumed = cursor; printf("the cursor is %d\n", consumed))
    STEP(trimmed < consumed, trimmed = consumed; printf("matching trims through %d\n", trimmed))
    /* A restore fences the bus first, and both groups then go on from its tail. */
    STEP(generation == 1, generation = 2; busProposed = busTail; matched = busTail; omsTail = busTail; \
            omsProposed = busTail; told = 0; for (id : 1 .. busTail) { applied[id] = held[id] }; \
            printf("a restore goes on after %d\n", busTail))
    od
}
