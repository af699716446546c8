/** The coordinator's HTTP server: connections, routing and authentication, without endpoints. */
@NullMarked
package io.yardmaster.server.http;

import org.jspecify.annotations.NullMarked;
