/** Random faults, kept within the fault model. */
@NullMarked
package io.kestrel.simulator.fault;

import org.jspecify.annotations.NullMarked;
