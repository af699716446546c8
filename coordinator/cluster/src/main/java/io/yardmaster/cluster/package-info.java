/** What every coordinator uses to read metadata and to reach the current master. */
@NullMarked
package io.yardmaster.cluster;

import org.jspecify.annotations.NullMarked;
