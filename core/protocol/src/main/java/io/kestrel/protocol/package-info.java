/** Messages, their codecs and the client side of a link to a group. */
@NullMarked
package io.kestrel.protocol;

import org.jspecify.annotations.NullMarked;
