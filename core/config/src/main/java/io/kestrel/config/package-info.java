/** The cluster file. */
@NullMarked
package io.kestrel.config;

import org.jspecify.annotations.NullMarked;
