/**
 * What a rowset is made of, and how rows become its blocks. A rowset is a list of sorted runs and
 * delete predicates; a run is a list of columnar blocks in the log.
 */
@NullMarked
package io.yardmaster.storagenode.rowset;

import org.jspecify.annotations.NullMarked;
