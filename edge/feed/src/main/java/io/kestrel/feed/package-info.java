/** Market data: one loop reads the books and encodes each message once, and others write those bytes to subscribers. */
@NullMarked
package io.kestrel.feed;

import org.jspecify.annotations.NullMarked;
