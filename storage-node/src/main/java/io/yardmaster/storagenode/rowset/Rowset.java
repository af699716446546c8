package io.yardmaster.storagenode.rowset;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A published rowset. An empty one has no parts, and costs only this record.
 *
 * @param txnId 0 for version 1 and for a range of several versions
 */
public record Rowset(long startVersion, long endVersion, long txnId, List<RowsetPart> parts) {
  /** What a new replica holds (R1). */
  public static final Rowset INITIAL = new Rowset(1, 1, 0, List.of());

  public Rowset {
    parts = List.copyOf(parts);
  }

  /** Returns the parts of all {@code rowsets}, in order. */
  public static List<RowsetPart> concatenateParts(List<Rowset> rowsets) {
    List<RowsetPart> parts = new ArrayList<>(rowsets.size());
    for (Rowset rowset : rowsets) {
      parts.addAll(rowset.parts);
    }
    return parts;
  }

  public static long sumRowCounts(List<Rowset> rowsets) {
    return sum(rowsets, Rowset::getRowCount);
  }

  public static long sumSizeBytes(List<Rowset> rowsets) {
    return sum(rowsets, Rowset::getSizeBytes);
  }

  public long getRowCount() {
    return sum(parts, part -> part instanceof Run run ? run.getRowCount() : 0);
  }

  public long getSizeBytes() {
    return sum(parts, RowsetPart::getSizeBytes);
  }

  /** A stream would cost more than these short lists, on every scan and report. */
  static <T> long sum(List<T> elements, ToLongFunction<T> addend) {
    long total = 0;
    for (int index = 0; index < elements.size(); index++) {
      total += addend.applyAsLong(elements.get(index));
    }
    return total;
  }
}
