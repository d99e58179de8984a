/** Times the binary, WebSocket and FIX interfaces beside each other. */
@NullMarked
package io.kestrel.lab.access;

import org.jspecify.annotations.NullMarked;
