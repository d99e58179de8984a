/** What the tests of several modules share. */
@NullMarked
package io.kestrel.testkit;

import org.jspecify.annotations.NullMarked;
