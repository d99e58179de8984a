/** The built-in bus. */
@NullMarked
package io.kestrel.bus;

import org.jspecify.annotations.NullMarked;
