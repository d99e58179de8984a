/** The platform on Linux: epoll sockets, synced files and the system's clocks. Start at {@link EventLoop}. */
@NullMarked
package io.kestrel.platform.real;

import org.jspecify.annotations.NullMarked;
