package io.yardmaster.storagenode.store;

import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the live and stale rowsets that tile a range of versions. Thread-safe. */
public final class VersionResolver {
  private final Store store;

  public VersionResolver(Store store) {
    this.store = store;
  }

  /** Throws VERSION_NOT_FOUND unless {@code replica} is contiguous up to {@code version}. */
  public static void checkContiguous(Replica replica, long version) {
    RequestException.checkAtLeast("version", version, 1);
    if (version > replica.getContiguousVersion()) {
      throw new RequestException(
          Status.VERSION_NOT_FOUND,
          "version=%d is above contiguous_version=%d of tablet_id=%d"
              .formatted(version, replica.getContiguousVersion(), replica.getTabletId()));
    }
  }

  /**
   * Returns rowsets that cover exactly a range of contiguous versions, or null if there are none.
   * The caller holds a lease that is older than {@code replica}.
   *
   * @throws DamagedDataException if a list of stale rowsets is damaged
   */
  public @Nullable List<Rowset> findTiling(Replica replica, long startVersion, long endVersion) {
    LiveRowsets live = replica.getLiveRowsets();
    List<Rowset> liveRowsets = live.getRowsetsEndingIn(startVersion, endVersion);
    if (live.isAligned(startVersion, endVersion)) {
      return liveRowsets;
    }
    // Merges nest, so the few lists that contain the last version nearly always suffice.
    List<Rowset> candidates = new ArrayList<>(liveRowsets);
    addStaleRowsets(
        replica,
        stale -> stale.startVersion() <= endVersion && endVersion <= stale.endVersion(),
        candidates);
    List<Rowset> tiling = selectTiling(candidates, startVersion, endVersion);
    if (tiling != null
        || candidates.stream().noneMatch(rowset -> rowset.endVersion() == endVersion)) {
      return tiling;
    }
    addStaleRowsets(
        replica,
        stale -> startVersion <= stale.endVersion() && stale.endVersion() < endVersion,
        candidates);
    return selectTiling(candidates, startVersion, endVersion);
  }

  private void addStaleRowsets(
      Replica replica, Predicate<StaleRowsets> isRelevant, List<Rowset> output) {
    for (StaleRowsets stale : replica.getStaleRowsets()) {
      if (isRelevant.test(stale)) {
        byte[] list = store.getSegments().readBytes(stale.listAddress(), stale.listLength());
        output.addAll(
            StateDecoder.decodeRowsets(
                Checksums.removeChecksum(list, "a list of stale rowsets"), store.getDefinitions()));
      }
    }
  }

  private static @Nullable List<Rowset> selectTiling(
      List<Rowset> candidates, long startVersion, long endVersion) {
    candidates.sort(Comparator.comparingLong(Rowset::startVersion));
    // For each version up to which a tiling exists, the widest rowset that can end it.
    Map<Long, Rowset> lastRowsets = new HashMap<>();
    for (Rowset rowset : candidates) {
      if (rowset.startVersion() == startVersion
          || lastRowsets.containsKey(rowset.startVersion() - 1)) {
        lastRowsets.putIfAbsent(rowset.endVersion(), rowset);
      }
    }
    List<Rowset> tiling = new ArrayList<>();
    for (Rowset rowset = lastRowsets.get(endVersion);
        rowset != null;
        rowset = lastRowsets.get(rowset.startVersion() - 1)) {
      tiling.add(rowset);
    }
    return tiling.isEmpty() ? null : tiling.reversed();
  }
}
