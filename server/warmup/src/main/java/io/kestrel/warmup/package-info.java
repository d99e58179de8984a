/** Has the JVM compile a process's code before traders need it, by trading on a private exchange. */
@NullMarked
package io.kestrel.warmup;

import org.jspecify.annotations.NullMarked;
