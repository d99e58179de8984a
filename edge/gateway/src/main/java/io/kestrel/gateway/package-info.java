/** Serves traders. */
@NullMarked
package io.kestrel.gateway;

import org.jspecify.annotations.NullMarked;
