/** Calls to the storage nodes of a tier that no journal owns yet. */
@NullMarked
package io.yardmaster.adoption.tier;

import org.jspecify.annotations.NullMarked;
