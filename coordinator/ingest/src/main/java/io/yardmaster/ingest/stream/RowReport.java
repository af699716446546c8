package io.yardmaster.ingest.stream;

import com.google.common.base.CharMatcher;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.InvalidRowException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** Counts the rows of one Stream Load, keeps its first errors, and enforces max_filter_ratio. */
public final class RowReport {
  private static final int MAX_LOGGED_ROWS = 100;

  private final List<String> errorLines = new ArrayList<>();
  private final ObjLongConsumer<String> rejectionListener;
  private String firstError = "";
  private long totalCount;
  private long filteredCount;
  private long unselectedCount;

  RowReport() {
    this((_, _) -> {});
  }

  /** {@code rejectionListener} gets the reason and line of each rejected row, in input order. */
  RowReport(ObjLongConsumer<String> rejectionListener) {
    this.rejectionListener = rejectionListener;
  }

  public long getTotalCount() {
    return totalCount;
  }

  public long getFilteredCount() {
    return filteredCount;
  }

  public long getUnselectedCount() {
    return unselectedCount;
  }

  public long getValidCount() {
    return totalCount - filteredCount - unselectedCount;
  }

  /** Returns a line for each of the first rejected rows. */
  public String formatErrorLog() {
    long omittedCount = filteredCount - errorLines.size();
    return String.join("", errorLines)
        + (omittedCount == 0 ? "" : omittedCount + " more rows were rejected.\n");
  }

  void countRow() {
    totalCount++;
  }

  void countUnselected(int rowCount) {
    unselectedCount += rowCount;
  }

  void recordRejection(long lineNumber, String reason, Supplier<String> rowText) {
    filteredCount++;
    rejectionListener.accept(reason, lineNumber);
    if (errorLines.size() < MAX_LOGGED_ROWS) {
      String error = "Line %d: %s".formatted(lineNumber, reason);
      if (errorLines.isEmpty()) {
        firstError = error;
      }
      String line = error + ". Row: " + InvalidRowException.abbreviateText(rowText.get());
      // Control characters in the data must neither start a line nor reach a terminal.
      errorLines.add(CharMatcher.javaIsoControl().replaceFrom(line, ' ') + "\n");
    }
  }

  void checkFilterRatio(double maxFilterRatio) {
    long selectedCount = totalCount - unselectedCount;
    if (filteredCount > 0 && (double) filteredCount / selectedCount > maxFilterRatio) {
      // Existing loaders look for the first four words.
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "too many filtered rows (%d of %d read, max_filter_ratio=%s). %s"
              .formatted(filteredCount, selectedCount, maxFilterRatio, firstError));
    }
  }
}
