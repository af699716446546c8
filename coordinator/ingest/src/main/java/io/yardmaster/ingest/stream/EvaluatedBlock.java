package io.yardmaster.ingest.stream;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.row.RowSelection;

/**
 * The rows of {@code input} with their derived fields.
 *
 * @param slotRows has a column for each input field and each derived one
 * @param byteCount about the size of all those fields
 */
record EvaluatedBlock(InputBlock input, Batch slotRows, RowSelection selection, long byteCount) {}
