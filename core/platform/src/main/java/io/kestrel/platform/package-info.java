/** Sockets, files and time behind interfaces, and their real implementations. */
@NullMarked
package io.kestrel.platform;

import org.jspecify.annotations.NullMarked;
