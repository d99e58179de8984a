from ed import *
sub("protocol/Feature.java", "    ;\n", '    DOUBTING_BY_ADMISSION(8, "judging the last client by the latest forced admission alone"),\n    ;\n')
sub("tables/Accounts.java", "    Accounts(Memory memory) {\n", """    /** By slot, while it has both doubts: the last sure report of the client that logged in between two admissions. */
    private final LongArray lastClientsSureReports;

    Accounts(Memory memory) {
""", "LAYOUT_OF_RULES_2).array(0);\n", "LAYOUT_OF_RULES_2).array(0);\n        lastClientsSureReports = memory.since(OmsState.LAYOUT_OF_RULES_8).array(0);\n",
 "whether its trader does. */\n    public void startEra(long era) {", "whether its trader does. */\n    public void startEra(long era, boolean marksLastClients) {",
 "get(slot, LAST_REPORT));\n            }\n", """get(slot, LAST_REPORT));
            } else if (marksLastClients && !has(slot, IN_DOUBT)) {
                lastClientsSureReports.grow(slot + 1);
                lastClientsSureReports.set(slot, get(slot, LAST_REPORT));
            }
""", "            boolean leaps = heldReport > detail(slot, LAST_SURE_REPORT);\n", "            boolean leaps = heldReport > lastSureReport(slot, sameClient);\n",
 "    /** Before the fourth rules, only", """    private long lastSureReport(int slot, boolean sameClient) {
        boolean marked = sameClient && has(slot, OTHERS_IN_DOUBT) && slot < lastClientsSureReports.length();
        return Math.max(detail(slot, LAST_SURE_REPORT), marked ? lastClientsSureReports.get(slot) : 0);
    }

    /** Before the fourth rules, only""")
sub("OmsMachine.java", "state.accounts.startEra(era);", "state.accounts.startEra(era, state.venue.has(Feature.DOUBTING_BY_ADMISSION));")
sub("DoubtedReportsTest.java", """        oms.machine.startEra(7, oms.timeMs);
        while (oms.machine.isPaused()) {
            oms.machine.resume();
        }
""", "        force(oms, 7);\n", "    private static void refuse(", """    /** The survivor has report 3. Report 2 may also be one that the first admission lost, but not for the client that got it since. */
    @ParameterizedTest
    @CsvSource({"8, true, 3, false", "8, true, 2, false", "8, true, 4, true", "8, false, 2, true", "8, false, 1, false", "7, true, 2, true"})
    void theLastClientIsJudgedByTheLatestAdmission(int rules, boolean sameClient, long heldReport, boolean leaps) {
        TestOms oms = Exchange.underRules(rules, 1, 1, 3).groupOf(1);
        refuse(oms, resume(oms, ANN + 1, 0).session, 1);
        force(oms, 7);
        long session = resume(oms, ANN + 2, 1).session;
        refuse(oms, session, 2);
        refuse(oms, session, 3);
        force(oms, 8);

        assertThat(Eras.hasLeapt(3, resume(oms, sameClient ? ANN + 3 : BOB + 1, heldReport).lastReport))
                .isEqualTo(leaps);
    }

    private static void force(TestOms oms, long era) {
        oms.machine.startEra(era, oms.timeMs);
        while (oms.machine.isPaused()) {
            oms.machine.resume();
        }
    }

    private static void refuse(""")
