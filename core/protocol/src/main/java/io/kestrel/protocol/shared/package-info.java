/** The requests of shared accounts, which are known by their IDs and not by numbers, and what becomes of them. */
@NullMarked
package io.kestrel.protocol.shared;

import org.jspecify.annotations.NullMarked;
