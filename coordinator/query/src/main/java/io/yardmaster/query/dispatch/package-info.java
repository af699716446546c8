/** Sends fragments to storage nodes and fetches their pages. Asynchronous; starts no threads. */
@NullMarked
package io.yardmaster.query.dispatch;

import org.jspecify.annotations.NullMarked;
