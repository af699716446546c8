/** The results of fragments by partition and version, and the sharing of running scans. */
@NullMarked
package io.yardmaster.query.cache;

import org.jspecify.annotations.NullMarked;
