/** Sorting and row storage that continue on disk when their buffer is full. */
@NullMarked
package io.yardmaster.query.spill;

import org.jspecify.annotations.NullMarked;
