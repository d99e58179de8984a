/** A trade's four commits with nothing else to do: what a machine's disk and loopback allow. */
@NullMarked
package io.kestrel.lab.bare;

import org.jspecify.annotations.NullMarked;
