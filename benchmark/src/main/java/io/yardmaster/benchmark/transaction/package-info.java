/** Transactions over several tables, and the check of the queries that read them. */
@NullMarked
package io.yardmaster.benchmark.transaction;

import org.jspecify.annotations.NullMarked;
