/** The Raft core, its log, snapshots and recovery. */
@NullMarked
package io.kestrel.replication;

import org.jspecify.annotations.NullMarked;
