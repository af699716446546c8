package io.yardmaster.ingest.stream;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.row.RowSelection;
import java.util.function.IntPredicate;

/**
 * The rows of {@code input} as the columns that the load writes.
 *
 * @param unselectedCount how many rows the header where has removed from {@code selection}
 * @param isDeletion tells the rows that delete their key
 */
record ConvertedBlock(
    InputBlock input,
    Batch rows,
    RowSelection selection,
    int unselectedCount,
    IntPredicate isDeletion) {}
