/** Order entry in FIX 4.4, on QuickFIX/J. A session's state is kept with its account, so any gateway can carry it on. */
@NullMarked
package io.kestrel.fix;

import org.jspecify.annotations.NullMarked;
