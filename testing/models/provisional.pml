/*
 * The bus stores a trade while order management is still committing it, and shows it once the sender confirms it. A confirmation
 * is logged only later, so a new bus leader may lack it. A trade's content is the term that proposed it, which stands for a checksum.
 */
byte term = 1, led = 1;               /* of order management's leader; the newest that any has had */
byte omsTail, omsProposed;
byte made[MESSAGES + 1];              /* the leader's log */
byte final[MESSAGES + 1];             /* what order management has committed */
byte fence, busTail, confirmed, logged;
byte stored[MESSAGES + 1];            /* what the bus has committed */
byte blockId, blockContent, blockAfter, blockTerm;    /* on its way */
byte wordId, wordContent, wordTerm;                   /* a confirmation on its way */
byte shown;
bit oneContentAnId = 1, shownIsStored = 1, notReached = 1;
byte id;

inline check() {
    shownIsStored = shown <= busTail;
    assert(shownIsStored);
    for (id : 1 .. shown) {
        oneContentAnId = id <= omsTail && stored[id] == final[id];
        assert(oneContentAnId)
    }
    id = 0;
#ifdef PROBE_HIDDEN
    notReached = shown <= confirmed;
    assert(notReached)
#endif
}
#define STEP(guard, action) :: d_step { guard -> action; check() }

#ifdef BY_ID
#define matches true
#else
#define matches (stored[wordId] == wordContent)
#endif
#ifdef UNFENCED_WORD
#define heeded true
#else
#define heeded (wordTerm <= fence)
#endif
#ifdef DROPS_AT_FENCE
#define kept logged
#else
#define kept busTail
#endif

active proctype venue() {
    do
    STEP(omsProposed < MESSAGES, omsProposed++; made[omsProposed] = term; printf("term %d proposes %d\n", term, omsProposed))
    /* As in Raft, older entries commit with one of this term. */
    STEP(omsProposed > omsTail && made[omsProposed] == term, omsTail = omsProposed; \
            for (id : 1 .. omsTail) { final[id] = made[id] }; printf("order management commits through %d\n", omsTail))
    /* The next leader has the same log, or a shorter one, or the one that the bus was sent before. */
    STEP(led < TERMS, led++; term = led; printf("term %d has the same log\n", term))
    STEP(led < TERMS && omsProposed > omsTail, led++; term = led; omsProposed = omsTail; printf("term %d has less\n", term))
    STEP(led < TERMS && busTail > omsTail && stored[omsTail] == final[omsTail], led++; term = led; omsProposed = busTail; \
            for (id : 1 .. busTail) { made[id] = stored[id] }; printf("term %d has an older leader's log\n", term))
    STEP(fence < term, fence = term; busTail = kept; confirmed = (confirmed < busTail -> confirmed : busTail); \
            printf("term %d fences the bus\n", term))
    STEP(fence == term && omsProposed > 0, blockId = blockId % omsProposed + 1; blockContent = made[blockId]; \
            blockAfter = made[blockId - 1]; blockTerm = term; printf("term %d sends %d\n", term, blockId))
    STEP(blockTerm == fence && blockId > 0 && blockId <= busTail + 1 && stored[blockId - 1] == blockAfter \
            && (blockId > busTail || stored[blockId] != blockContent), busTail = blockId; stored[blockId] = blockContent; \
            printf("the bus commits %d of term %d\n", blockId, blockContent))
    STEP(omsTail > 0, wordId = wordId % omsTail + 1; wordContent = final[wordId]; wordTerm = term; \
            printf("term %d confirms %d\n", term, wordId))
    STEP(wordId > confirmed && wordId <= busTail && matches && heeded, confirmed = wordId; printf("the bus hears of %d\n", wordId))
    STEP(logged < confirmed, logged = confirmed; printf("the bus logs that %d is confirmed\n", logged))
    STEP(confirmed > logged, confirmed = logged; printf("the bus loses its leader\n"))
    STEP(shown < confirmed, shown++; printf("a reader gets %d\n", shown))
    od
}
