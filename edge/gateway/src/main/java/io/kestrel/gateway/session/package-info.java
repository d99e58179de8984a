/** Trading sessions, whatever their wire format: logon, batching, back-pressure and the delivery of reports. */
@NullMarked
package io.kestrel.gateway.session;

import org.jspecify.annotations.NullMarked;
