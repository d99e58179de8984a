/** A benchmark of the replicated log alone, shaped like those of other consensus libraries. */
@NullMarked
package io.kestrel.lab.log;

import org.jspecify.annotations.NullMarked;
