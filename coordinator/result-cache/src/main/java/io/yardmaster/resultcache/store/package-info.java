/**
 * The entries of the result cache: lookup, builds, eviction, copies from peers and verification.
 */
@NullMarked
package io.yardmaster.resultcache.store;

import org.jspecify.annotations.NullMarked;
