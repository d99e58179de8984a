/** The HTTP API. It is a client of the cluster like any other, so no order waits for it. */
@NullMarked
package io.kestrel.api;

import org.jspecify.annotations.NullMarked;
