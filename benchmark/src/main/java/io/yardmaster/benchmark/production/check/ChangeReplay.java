package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.data.PlannedLoad.KeySet;
import io.yardmaster.benchmark.production.data.Row;
import io.yardmaster.benchmark.production.data.TableKind;
import io.yardmaster.benchmark.production.query.QueryTemplate.Source;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Computes the rows that each load removes from and adds to one source. Not thread-safe. */
final class ChangeReplay {
  /** The last writes of each key of one day. Arrays that the source does not need are empty. */
  private final class KeyStates {
    final int[] revisions;
    final int[] fullRevisions;
    final int[] scanRevisions;
    final long[] weightSums;
    final long[] auditSums;

    KeyStates(int keyCount) {
      boolean readsScans = source != Source.ROWS;
      revisions = new int[source == Source.LATEST_SCANS ? 0 : keyCount];
      fullRevisions = new int[revisions.length];
      scanRevisions = new int[readsScans ? keyCount : 0];
      weightSums = new long[isAggregate ? keyCount : 0];
      auditSums = new long[weightSums.length];
    }
  }

  private final Dataset dataset;
  private final List<PlannedLoad> loads;
  private final Source source;
  private final boolean isAggregate;
  private final Int2ObjectMap<KeyStates> statesByAge = new Int2ObjectOpenHashMap<>();
  private final Row row = new Row();

  ChangeReplay(Dataset dataset, List<PlannedLoad> loads, Source source) {
    this.dataset = dataset;
    this.loads = loads;
    this.source = source;
    isAggregate = dataset.getTables().getFirst().kind() == TableKind.TOTALS;
  }

  boolean isAffectedBy(PlannedLoad load) {
    return switch (source) {
      case ROWS -> load.table().kind() != TableKind.SCANS;
      case SCANS, LATEST_SCANS -> load.table().kind() == TableKind.SCANS;
      case SHIPMENTS_WITH_LATEST_SCAN -> true;
    };
  }

  /**
   * Passes removed rows with -1 and added ones with 1. Loads must come in the order of revisions.
   */
  void replayLoad(PlannedLoad load, ObjIntConsumer<Row> consumer) {
    if (load.isTruncation()) {
      replayTruncation(load, consumer);
      return;
    }
    if (source == Source.SCANS || load.table().kind() == TableKind.EVENTS) {
      load.forEachKey(
          (age, index) -> {
            dataset.computeRow(row, load, age, index, load.revision());
            consumer.accept(row, 1);
          });
      return;
    }
    load.forEachKey(
        (age, index) -> {
          KeyStates states = getStates(age);
          if (computeCurrentRow(states, age, index)) {
            consumer.accept(row, -1);
          }
          applyWrite(states, load, age, index);
          if (computeCurrentRow(states, age, index)) {
            consumer.accept(row, 1);
          }
        });
  }

  /** The truncated keys are never written again, so their states can stay. */
  private void replayTruncation(PlannedLoad truncation, ObjIntConsumer<Row> consumer) {
    if (truncation.table().kind() != TableKind.EVENTS) {
      truncation.forEachKey(
          (age, index) -> {
            if (computeCurrentRow(getStates(age), age, index)) {
              consumer.accept(row, -1);
            }
          });
      return;
    }
    KeySet truncated = truncation.keySets().getFirst();
    for (PlannedLoad load : loads.subList(0, truncation.revision() - 1)) {
      for (KeySet keys : load.keySets()) {
        if (!load.isTruncation()
            && keys.age() == truncated.age()
            && keys.rangeStart() >= truncated.rangeStart()) {
          for (int offset = 0; offset < keys.rangeLength(); offset++) {
            dataset.computeRow(row, load, keys.age(), keys.rangeStart() + offset, load.revision());
            consumer.accept(row, -1);
          }
        }
      }
    }
  }

  private KeyStates getStates(int age) {
    KeyStates states = statesByAge.get(age);
    if (states == null) {
      states = new KeyStates(dataset.getKeys().countKeys(age));
      statesByAge.put(age, states);
    }
    return states;
  }

  private void applyWrite(KeyStates states, PlannedLoad load, int age, int index) {
    if (load.table().kind() == TableKind.SCANS) {
      states.scanRevisions[index] = load.revision();
      return;
    }
    states.revisions[index] = load.revision();
    if (!load.isPartial()) {
      states.fullRevisions[index] = load.revision();
    }
    if (isAggregate) {
      dataset.computeRow(row, load, age, index, load.revision());
      states.weightSums[index] += row.weightGrams;
      states.auditSums[index] += row.auditCode;
    }
  }

  /** Sets {@link #row} to the key's row in the source, and returns whether it has one. */
  private boolean computeCurrentRow(KeyStates states, int age, int index) {
    int scanRevision = source == Source.ROWS ? Row.NO_REVISION : states.scanRevisions[index];
    boolean hasScan = computeRow(scanRevision, scanRevision, age, index);
    if (source == Source.LATEST_SCANS) {
      return hasScan;
    }
    row.lastScanSecond = hasScan ? row.second : Row.NEVER_SCANNED;
    boolean hasRow = computeRow(states.revisions[index], states.fullRevisions[index], age, index);
    if (isAggregate) {
      row.weightGrams = states.weightSums[index];
      row.auditCode = states.auditSums[index];
    }
    return hasRow;
  }

  private boolean computeRow(int revision, int fullRevision, int age, int index) {
    if (revision != Row.NO_REVISION) {
      dataset.computeRow(row, loads.get(revision - 1), age, index, fullRevision);
    }
    return revision != Row.NO_REVISION;
  }
}
