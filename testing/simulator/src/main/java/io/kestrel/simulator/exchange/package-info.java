/** The production classes on simulated hosts, with the traders, consumer and operator that use them. */
@NullMarked
package io.kestrel.simulator.exchange;

import org.jspecify.annotations.NullMarked;
