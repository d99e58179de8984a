/** Follows one request through the streams. */
@NullMarked
package io.kestrel.operations.trace;

import org.jspecify.annotations.NullMarked;
