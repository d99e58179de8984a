/** Backup, restore, and the repairs after a group or the bus has lost data for good. */
@NullMarked
package io.kestrel.operations.recovery;

import org.jspecify.annotations.NullMarked;
