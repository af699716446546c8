/** The web console: static files, and the JSON endpoints that they poll. */
@NullMarked
package io.yardmaster.server.console;

import org.jspecify.annotations.NullMarked;
