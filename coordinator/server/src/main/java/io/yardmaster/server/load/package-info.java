/** The HTTP endpoints of Doris that loaders and connectors call. */
@NullMarked
package io.yardmaster.server.load;

import org.jspecify.annotations.NullMarked;
