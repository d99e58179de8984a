/** Order entry in JSON over WebSocket. */
@NullMarked
package io.kestrel.websocket;

import org.jspecify.annotations.NullMarked;
