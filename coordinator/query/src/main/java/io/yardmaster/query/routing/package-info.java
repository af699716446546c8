/** Sends a cached query to a coordinator that owns its entries, and runs those of the peers. */
@NullMarked
package io.yardmaster.query.routing;

import org.jspecify.annotations.NullMarked;
