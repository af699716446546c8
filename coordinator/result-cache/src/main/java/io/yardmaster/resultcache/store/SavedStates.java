package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.disk.DiskCache;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.disk.StateCodec;
import io.yardmaster.resultcache.keyed.Arrangement;
import io.yardmaster.resultcache.keyed.KeyedColumns;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Converts entries and arrangements to and from the snapshots of a {@link DiskCache}. */
final class SavedStates {
  /** A growing buffer, its predecessor and the final copy. */
  private static final int WORKING_BYTES_PER_BYTE = 3;

  private static final long ARRANGEMENT_WORKING_BYTES = 8 << 20;

  /** Null for a cache without files. */
  private final @Nullable DiskCache disk;

  private final EntryServices services;

  SavedStates(@Nullable DiskCache disk, EntryServices services) {
    this.disk = disk;
    this.services = services;
  }

  static Snapshot createSnapshot(EntryKey key, long version, ViewState state) {
    return new Snapshot(
        createKey(key.partitionId(), key.fingerprint()),
        version,
        state.getDefinition().getInputColumns(),
        state.getRetainedBytes(),
        WORKING_BYTES_PER_BYTE * state.getRetainedBytes(),
        Lists.transform(List.of(state), ViewState::encode));
  }

  static Snapshot createSnapshot(long partitionId, Arrangement rows) {
    return new Snapshot(
        createKey(partitionId, rows.layout()),
        rows.version(),
        rows.layout().columns(),
        rows.getRetainedBytes(),
        Math.min(ARRANGEMENT_WORKING_BYTES, WORKING_BYTES_PER_BYTE * rows.getRetainedBytes()),
        rows.encodeChunks());
  }

  /** Returns whether the previous process has saved an entry of the view, in any partition. */
  boolean wasViewSaved(HashCode fingerprint) {
    return disk != null && disk.wasSaved(formatName(fingerprint));
  }

  boolean canRestoreEntry(EntryKey key) {
    return disk != null
        && disk.findRestorableColumns(createKey(key.partitionId(), key.fingerprint())).isPresent();
  }

  /** Returns the columns of the saved arrangement, if they include those of {@code layout}. */
  @Nullable List<Column> findRestorableColumns(long partitionId, KeyedColumns layout) {
    return disk == null
        ? null
        : disk.findRestorableColumns(createKey(partitionId, layout))
            .filter(columns -> columns.containsAll(layout.columns()))
            .orElse(null);
  }

  /**
   * Like {@link #findRestorableColumns}, but also once it is restored or lost, for some minutes.
   */
  boolean wasRecentlyRestorable(long partitionId, KeyedColumns layout) {
    return disk != null
        && disk.findRecentColumns(createKey(partitionId, layout))
            .filter(columns -> columns.containsAll(layout.columns()))
            .isPresent();
  }

  CompletableFuture<EntryState> restoreEntry(CacheEntry.Claim claim) {
    ViewDefinition view = ((MaintainedDefinition) claim.definition).view();
    StateCodec<ViewState> codec =
        new StateCodec<>() {
          @Override
          public ViewState decodeState(
              long version, List<Column> columns, Iterator<ByteBuffer> chunks) {
            if (!columns.equals(view.getInputColumns())) {
              throw new IllegalStateException("The snapshot has other columns than its view");
            }
            return view.decodeState(chunks.next());
          }

          @Override
          public ViewState advanceState(ViewState state, List<Delta> deltas) {
            ViewState next = services.advancer().advanceState(state, deltas);
            if (next == null) {
              throw new IllegalStateException(
                  "The view cannot follow version=" + Iterables.getLast(deltas).version());
            }
            return next;
          }
        };
    Partition partition = claim.tablets.partition();
    return restoreState(createKey(partition.id(), view.getFingerprint()), partition, codec)
        .thenApply(EntryState.Maintained::new);
  }

  /**
   * Returns the rows at the version of {@code partition}. {@code layout} is that of their snapshot.
   */
  CompletableFuture<Arrangement> restoreArrangement(Partition partition, KeyedColumns layout) {
    StateCodec<Arrangement> codec =
        new StateCodec<>() {
          @Override
          public Arrangement decodeState(
              long version, List<Column> columns, Iterator<ByteBuffer> chunks) {
            if (!columns.equals(layout.columns())) {
              throw new IllegalStateException("The snapshot has other columns than expected");
            }
            return Arrangement.decodeChunks(layout, version, chunks);
          }

          @Override
          public Arrangement advanceState(Arrangement rows, List<Delta> deltas) {
            return rows.applyDeltas(deltas.getLast().version(), layout, deltas).mergeSmallRuns();
          }
        };
    return restoreState(createKey(partition.id(), layout), partition, codec);
  }

  private <T> CompletableFuture<T> restoreState(
      Snapshot.Key key, Partition partition, StateCodec<T> codec) {
    return disk == null
        ? failedFuture(new IllegalStateException("The cache has no files"))
        : disk.restoreState(key.name(), partition, codec);
  }

  private static Snapshot.Key createKey(long partitionId, HashCode fingerprint) {
    return new Snapshot.Key(partitionId, formatName(fingerprint));
  }

  private static String formatName(HashCode fingerprint) {
    return "view-" + fingerprint;
  }

  private static Snapshot.Key createKey(long partitionId, KeyedColumns layout) {
    return new Snapshot.Key(partitionId, "arrangement-" + layout.getKey().getColumnId());
  }
}
