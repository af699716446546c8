/** What every coordinator uses to read metadata and to reach the current master. */
@NullMarked
package io.yardmaster.master.client;

import org.jspecify.annotations.NullMarked;
