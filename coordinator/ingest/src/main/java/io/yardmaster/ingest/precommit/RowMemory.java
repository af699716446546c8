package io.yardmaster.ingest.precommit;

import io.yardmaster.admission.Reservation;

/** Accounts for rows that are read back from a redo log, and so belong to no open load. */
@FunctionalInterface
public interface RowMemory {
  /** Never waits. Throws {@code UNAVAILABLE} if the rows and their index entries do not fit. */
  Reservation reserveRows(long tableId, long rowBytes, long entryBytes);
}
