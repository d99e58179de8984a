/** Numbered output: buffers, publishers, range sync and trimming. */
@NullMarked
package io.kestrel.stream;

import org.jspecify.annotations.NullMarked;
