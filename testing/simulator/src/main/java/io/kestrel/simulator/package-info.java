/** The whole exchange on a seeded network, disk and clock. */
@NullMarked
package io.kestrel.simulator;

import org.jspecify.annotations.NullMarked;
