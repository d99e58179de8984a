/** Order management: accounts, funds and order states. */
@NullMarked
package io.kestrel.oms;

import org.jspecify.annotations.NullMarked;
