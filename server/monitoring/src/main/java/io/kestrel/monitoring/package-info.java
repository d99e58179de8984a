/** Each process's HTTP port: metrics, health and readiness. */
@NullMarked
package io.kestrel.monitoring;

import org.jspecify.annotations.NullMarked;
