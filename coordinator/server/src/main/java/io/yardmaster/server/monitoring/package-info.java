/** Prometheus metrics and the readiness endpoint. */
@NullMarked
package io.yardmaster.server.monitoring;

import org.jspecify.annotations.NullMarked;
