/** The log of the writes that a rewrite must repeat, and the loads that its switch overtakes. */
@NullMarked
package io.yardmaster.ingest.rewrite;

import org.jspecify.annotations.NullMarked;
