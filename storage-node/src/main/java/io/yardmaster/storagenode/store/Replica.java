package io.yardmaster.storagenode.store;

import static java.util.Objects.requireNonNull;

import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one replica at one moment. Immutable. */
public final class Replica {
  private final ReplicaIds ids;
  private final ReplicaSchema schema;
  private final LiveRowsets liveRowsets;
  private final List<StagedRowset> stagedRowsets;
  private final List<StaleRowsets> staleRowsets;
  private final boolean corrupt;

  Replica(
      ReplicaIds ids,
      ReplicaSchema schema,
      LiveRowsets liveRowsets,
      List<StagedRowset> stagedRowsets,
      List<StaleRowsets> staleRowsets,
      boolean corrupt) {
    this.ids = ids;
    this.schema = schema;
    this.liveRowsets = liveRowsets;
    this.stagedRowsets = List.copyOf(stagedRowsets);
    this.staleRowsets = List.copyOf(staleRowsets);
    this.corrupt = corrupt;
  }

  public static Replica createEmpty(ReplicaIds ids, ReplicaSchema schema) {
    return new Replica(ids, schema, LiveRowsets.INITIAL, List.of(), List.of(), false);
  }

  /** Returns {@code replica} if it is the one that a request names (O2) and is not corrupt (T3). */
  public static Replica checkUsable(@Nullable Replica replica, long tabletId, long replicaId) {
    if (replica == null || replica.ids.replicaId() != replicaId) {
      throw new RequestException(
          Status.REPLICA_NOT_FOUND,
          "No replica has tablet_id=%d and replica_id=%d".formatted(tabletId, replicaId));
    }
    if (replica.corrupt) {
      throw new RequestException(
          Status.CORRUPT_REPLICA, "The replica of tablet_id=%d is corrupt".formatted(tabletId));
    }
    return replica;
  }

  public ReplicaIds getIds() {
    return ids;
  }

  public long getTabletId() {
    return ids.tabletId();
  }

  public ReplicaSchema getSchema() {
    return schema;
  }

  public LiveRowsets getLiveRowsets() {
    return liveRowsets;
  }

  public long getContiguousVersion() {
    return liveRowsets.getContiguousVersion();
  }

  public int getRowsetCount() {
    return liveRowsets.asList().size() + stagedRowsets.size();
  }

  public List<StagedRowset> getStagedRowsets() {
    return stagedRowsets;
  }

  public @Nullable StagedRowset findStagedRowset(long txnId) {
    for (StagedRowset staged : stagedRowsets) {
      if (staged.txnId() == txnId) {
        return staged;
      }
    }
    return null;
  }

  public boolean isCorrupt() {
    return corrupt;
  }

  /** Returns them oldest first. */
  List<StaleRowsets> getStaleRowsets() {
    return staleRowsets;
  }

  Replica applyChange(Change.ReplicaChange change) {
    return switch (change) {
      case Change.StageRowset(_, StagedRowset staged) ->
          withRowsets(liveRowsets, append(stagedRowsets, staged), staleRowsets);
      case Change.DiscardStagedRowset(_, long txnId) ->
          withRowsets(liveRowsets, removeStagedRowset(txnId), staleRowsets);
      case Change.PublishRowset(_, long txnId, long version) -> {
        Rowset published =
            new Rowset(version, version, txnId, requireNonNull(findStagedRowset(txnId)).parts());
        yield withRowsets(
            liveRowsets.replaceRange(List.of(published)), removeStagedRowset(txnId), staleRowsets);
      }
      case Change.ReplaceRowsets(_, List<Rowset> rowsets) ->
          withRowsets(liveRowsets.replaceRange(rowsets), stagedRowsets, staleRowsets);
      case Change.AddStaleRowsets(_, StaleRowsets stale) ->
          withRowsets(liveRowsets, stagedRowsets, append(staleRowsets, stale));
      case Change.ExpireStaleRowsets(_, int count) ->
          withRowsets(liveRowsets, stagedRowsets, staleRowsets.subList(count, staleRowsets.size()));
      case Change.MarkCorrupt _ ->
          new Replica(ids, schema, liveRowsets, stagedRowsets, staleRowsets, true);
    };
  }

  private Replica withRowsets(
      LiveRowsets live, List<StagedRowset> staged, List<StaleRowsets> stale) {
    return new Replica(ids, schema, live, staged, stale, corrupt);
  }

  private List<StagedRowset> removeStagedRowset(long txnId) {
    List<StagedRowset> remaining = new ArrayList<>(stagedRowsets);
    remaining.removeIf(staged -> staged.txnId() == txnId);
    return remaining;
  }

  private static <T> List<T> append(List<T> list, T element) {
    List<T> result = new ArrayList<>(list.size() + 1);
    result.addAll(list);
    result.add(element);
    return result;
  }
}
