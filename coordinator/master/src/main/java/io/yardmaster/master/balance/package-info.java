/** Plans the moves that spread hot partitions. Repair executes them. */
@NullMarked
package io.yardmaster.master.balance;

import org.jspecify.annotations.NullMarked;
