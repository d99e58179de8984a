package io.kestrel.lab.drill;

import io.kestrel.lab.bench.Trial;
import java.io.IOException;

/** One situation: how to reach it, how to tell that it was reached, and what must hold in it. An instance runs once. */
interface Drill {
    /** Shapes the cluster and the load. */
    default void plan(DrillPlan plan) {}

    /** Runs once the cluster's folders exist, before any node starts. */
    default void equip(Rig rig) throws IOException {}

    /** Runs once the nodes have been started, before the tape. */
    default void stock(Rig rig) throws IOException {}

    /** Runs while the tape plays, and leaves every node running. The tape ends soon after it returns. */
    void play(Rig rig) throws IOException;

    /** Runs once the record has been found right. */
    default void judge(Rig rig, Trial.Findings findings) {}
}
