/** The Java client for traders, consumers and operators. */
@NullMarked
package io.kestrel.client;

import org.jspecify.annotations.NullMarked;
