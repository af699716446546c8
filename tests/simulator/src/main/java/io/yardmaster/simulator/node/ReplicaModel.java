package io.yardmaster.simulator.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One replica. It stores items as they arrive. */
public final class ReplicaModel {
  private final ReplicaDefinition definition;
  private final NavigableMap<Long, Rowset> liveRowsets = new TreeMap<>();
  private final List<Rowset> staleRowsets = new ArrayList<>();
  private final Map<Long, Write> stagedWrites = new TreeMap<>();
  private final Map<Long, Write> openWrites = new HashMap<>();
  private long contiguousVersion;
  private boolean corrupt;

  private record Write(List<Column> columns, int itemCount, List<StoredItem> items) {}

  ReplicaModel(ReplicaDefinition definition) {
    this.definition = definition;
    installRowset(new Rowset(1, 1, 0, List.of()));
  }

  /** Returns what a restart would find. */
  ReplicaModel copyDurableState() {
    ReplicaModel copy = new ReplicaModel(definition);
    copy.liveRowsets.putAll(liveRowsets);
    copy.staleRowsets.addAll(staleRowsets);
    copy.stagedWrites.putAll(stagedWrites);
    copy.contiguousVersion = contiguousVersion;
    copy.corrupt = corrupt;
    return copy;
  }

  public ReplicaDefinition getDefinition() {
    return definition;
  }

  public long getContiguousVersion() {
    return contiguousVersion;
  }

  public Set<Long> getStagedTxnIds() {
    return stagedWrites.keySet();
  }

  public int getRowsetCount() {
    return liveRowsets.size() + stagedWrites.size();
  }

  public boolean isCorrupt() {
    return corrupt;
  }

  public void markCorrupt() {
    corrupt = true;
  }

  /** Returns the batches that were written up to {@code version}, unfolded, if that is readable. */
  public Optional<List<ColumnBatch>> readVersion(long version) {
    return findTiling(1, version)
        .map(Rowset::concatenateItems)
        .map(items -> Lists.transform(items, stored -> stored.item().getBatch()));
  }

  /** Returns the contents at {@code version}, if that is readable. */
  public Optional<List<List<@Nullable Object>>> scanVersion(long version, List<Column> columns) {
    return findTiling(1, version)
        .map(Rowset::concatenateItems)
        .map(items -> ReplicaContents.readRows(definition.getSchema(), items, columns));
  }

  /** W1, W2 and W4. {@code spaceStatus} is the refusal of a node that is out of space, or OK. */
  Status writeItem(WriteRowsRequest request, WriteItem item, Status spaceStatus) {
    Write staged = stagedWrites.get(request.getTxnId());
    if (staged != null) {
      return item.getSequence() < staged.itemCount() ? Status.OK : Status.INVALID_ARGUMENT;
    }
    Write open =
        openWrites.getOrDefault(
            request.getTxnId(), new Write(request.getColumnsList(), 0, List.of()));
    if (item.getSequence() < open.itemCount()) {
      return item.getLast() ? Status.INVALID_ARGUMENT : Status.OK;
    }
    if (item.getSequence() > open.itemCount()) {
      return Status.SEQUENCE_GAP;
    }
    if (!open.columns().equals(request.getColumnsList())) {
      return Status.INVALID_ARGUMENT;
    }
    if (spaceStatus == Status.DISK_FULL || (spaceStatus != Status.OK && open.itemCount() == 0)) {
      return spaceStatus;
    }
    List<StoredItem> items = new ArrayList<>(open.items());
    if (item.hasBatch() || item.hasDeletePredicate()) {
      items.add(new StoredItem(request.getColumnsList(), request.getPartial(), item));
    }
    if (item.getLast() && item.getTotalRowCount() != Rowset.countRows(items)) {
      return Status.ROW_COUNT_MISMATCH;
    }
    openWrites.remove(request.getTxnId());
    (item.getLast() ? stagedWrites : openWrites)
        .put(request.getTxnId(), new Write(open.columns(), open.itemCount() + 1, items));
    return Status.OK;
  }

  /** W6. */
  void abortTransaction(long txnId) {
    openWrites.remove(txnId);
    stagedWrites.remove(txnId);
  }

  /** P1 to P3. */
  Status publishVersion(long txnId, long version) {
    if (corrupt) {
      return Status.CORRUPT_REPLICA;
    }
    Rowset previous = findPrecedingRowset(version);
    if (previous.startVersion() == version
        && previous.endVersion() == version
        && previous.txnId() != txnId) {
      return Status.VERSION_CONFLICT;
    }
    Write staged = stagedWrites.remove(txnId);
    if (staged != null && previous.endVersion() < version) {
      installRowset(new Rowset(version, version, txnId, staged.items()));
    }
    return Status.OK;
  }

  /** P4 and P5: merges the rowsets up to {@code limit}, and drops those of the previous merge. */
  void compactRowsets(long limit) {
    long lastVersion = Math.min(limit, contiguousVersion);
    List<Rowset> inputs =
        liveRowsets.values().stream()
            .takeWhile(rowset -> rowset.endVersion() <= lastVersion)
            .toList();
    if (inputs.size() > 1) {
      staleRowsets.clear();
      installRowset(
          new Rowset(1, inputs.getLast().endVersion(), 0, Rowset.concatenateItems(inputs)));
    }
  }

  /** C2: returns the rowsets that {@code destination} gets in order to reach {@code version}. */
  List<Rowset> selectCloneRowsets(ReplicaModel destination, long version) {
    List<Rowset> rowsets = new ArrayList<>();
    for (Rowset held : destination.liveRowsets.headMap(version).values()) {
      Long nextStartVersion = destination.liveRowsets.higherKey(held.startVersion());
      Optional<List<Rowset>> tiling =
          findTiling(
              held.endVersion() + 1,
              nextStartVersion == null ? version : Math.min(version, nextStartVersion - 1));
      if (tiling.isEmpty()) {
        return List.copyOf(liveRowsets.headMap(contiguousVersion, true).values());
      }
      rowsets.addAll(tiling.get());
    }
    return rowsets;
  }

  /** C3: skips the rowsets whose versions have all arrived meanwhile. */
  void installClonedRowsets(List<Rowset> rowsets) {
    for (Rowset rowset : rowsets) {
      if (LongStream.rangeClosed(rowset.startVersion(), rowset.endVersion())
          .anyMatch(version -> findPrecedingRowset(version).endVersion() < version)) {
        installRowset(rowset);
      }
    }
  }

  ReplicaResult toResult(Status status) {
    return ReplicaResult.newBuilder()
        .setTabletId(definition.getTabletId())
        .setReplicaId(definition.getReplicaId())
        .setStatus(status)
        .setContiguousVersion(contiguousVersion)
        .setRowsetCount(getRowsetCount())
        .build();
  }

  ReplicaInfo.Builder toInfo(GetReplicasRequest request) {
    ReplicaInfo.Builder info =
        ReplicaInfo.newBuilder()
            .setTableId(definition.getTableId())
            .setPartitionId(definition.getPartitionId())
            .setTabletId(definition.getTabletId())
            .setReplicaId(definition.getReplicaId())
            .setContiguousVersion(contiguousVersion)
            .setRowsetCount(getRowsetCount())
            .addAllStagedTxnIds(stagedWrites.keySet())
            .setCorrupt(corrupt);
    for (Rowset rowset : liveRowsets.values()) {
      info.setMaxVersion(rowset.endVersion())
          .setRowCount(info.getRowCount() + Rowset.countRows(rowset.items()));
      if (request.getIncludeRowsets()) {
        info.addRowsetsBuilder()
            .setStartVersion(rowset.startVersion())
            .setEndVersion(rowset.endVersion())
            .setTxnId(rowset.txnId())
            .setRowCount(Rowset.countRows(rowset.items()));
      }
    }
    return request.getIncludeSchema() ? info.setSchema(definition.getSchema()) : info;
  }

  private Rowset findPrecedingRowset(long version) {
    return requireNonNull(liveRowsets.floorEntry(version)).getValue();
  }

  /**
   * Every merged rowset starts at version 1, so two rowsets are disjoint or one contains the other.
   */
  private void installRowset(Rowset rowset) {
    Map<Long, Rowset> replaced =
        liveRowsets.subMap(rowset.startVersion(), true, rowset.endVersion(), true);
    staleRowsets.addAll(replaced.values());
    replaced.clear();
    liveRowsets.put(rowset.startVersion(), rowset);
    if (rowset.startVersion() <= contiguousVersion + 1) {
      for (Rowset next = rowset; next != null; next = liveRowsets.get(contiguousVersion + 1)) {
        contiguousVersion = Math.max(contiguousVersion, next.endVersion());
      }
    }
  }

  private Optional<List<Rowset>> findTiling(long startVersion, long endVersion) {
    List<Rowset> tiling = new ArrayList<>();
    for (long version = startVersion;
        version <= endVersion;
        version = tiling.getLast().endVersion() + 1) {
      Rowset rowset = findLongestRowset(version, endVersion);
      if (rowset == null) {
        return Optional.empty();
      }
      tiling.add(rowset);
    }
    return Optional.of(tiling);
  }

  private @Nullable Rowset findLongestRowset(long startVersion, long maxEndVersion) {
    Rowset live = liveRowsets.get(startVersion);
    if (live != null && live.endVersion() <= maxEndVersion) {
      return live;
    }
    return staleRowsets.stream()
        .filter(
            rowset -> rowset.startVersion() == startVersion && rowset.endVersion() <= maxEndVersion)
        .max(Comparator.comparingLong(Rowset::endVersion))
        .orElse(null);
  }
}
