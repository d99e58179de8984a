/** What the text protocols share: listening, TLS, flow control and the look-up of symbols. */
@NullMarked
package io.kestrel.gateway.text;

import org.jspecify.annotations.NullMarked;
