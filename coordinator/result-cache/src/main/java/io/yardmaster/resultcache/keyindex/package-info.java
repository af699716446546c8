/**
 * The current rows of the keys of UNIQUE and AGGREGATE partitions, outside the Java heap. It is
 * derived state: losing it costs only reads of the nodes (S13). See journal/key-index.md.
 */
@NullMarked
package io.yardmaster.resultcache.keyindex;

import org.jspecify.annotations.NullMarked;
