/** The read-only web console. */
@NullMarked
package io.kestrel.monitoring.console;

import org.jspecify.annotations.NullMarked;
