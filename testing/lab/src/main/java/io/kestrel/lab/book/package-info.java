/** The order books timed alone, without a cluster. */
@NullMarked
package io.kestrel.lab.book;

import org.jspecify.annotations.NullMarked;
