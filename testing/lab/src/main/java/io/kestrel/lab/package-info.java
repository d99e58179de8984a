/** Tapes, load, verification and benchmarks. */
@NullMarked
package io.kestrel.lab;

import org.jspecify.annotations.NullMarked;
