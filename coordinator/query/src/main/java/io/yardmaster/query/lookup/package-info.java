/** Look-up joins: a small input runs first, and its keys restrict the scans of the other one. */
@NullMarked
package io.yardmaster.query.lookup;

import org.jspecify.annotations.NullMarked;
