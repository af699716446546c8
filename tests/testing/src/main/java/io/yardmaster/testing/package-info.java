/** Clusters of real processes for end-to-end tests. */
@NullMarked
package io.yardmaster.testing;

import org.jspecify.annotations.NullMarked;
