/** What a process measures about itself, free of any monitoring library. */
@NullMarked
package io.kestrel.protocol.metrics;

import org.jspecify.annotations.NullMarked;
