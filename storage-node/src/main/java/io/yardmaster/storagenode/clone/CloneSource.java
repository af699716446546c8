package io.yardmaster.storagenode.clone;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.FetchRowsetsReply;
import io.yardmaster.protocol.FetchRowsetsRequest;
import io.yardmaster.protocol.VersionRange;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.Store;
import io.yardmaster.storagenode.store.VersionResolver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers {@code FetchRowsets} (C1, C2). Thread-safe. */
public final class CloneSource {
  /** A destination does not say when it gives up, so beyond this the idlest transfer is dropped. */
  private static final int MAX_TRANSFER_COUNT = 256;

  private record OpenTransfer(Transfer transfer, long startNanos, long timeoutMillis) {}

  private final Store store;
  private final VersionResolver versionResolver;

  /** Least recently used first. Guarded by this. */
  private final LinkedHashMap<Long, OpenTransfer> transfers = new LinkedHashMap<>();

  public CloneSource(Store store) {
    this.store = store;
    versionResolver = new VersionResolver(store);
  }

  /** Reads the disk. */
  public FetchRowsetsReply.Builder fetchRowsets(FetchRowsetsRequest request) {
    boolean isNew = request.getTransferId() == 0;
    long transferId =
        isNew ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE) : request.getTransferId();
    OpenTransfer open =
        isNew
            ? new OpenTransfer(
                startTransfer(request), System.nanoTime(), request.getTimeoutMillis())
            : takeTransfer(transferId);
    boolean continues = false;
    try {
      FetchRowsetsReply.Builder chunk = open.transfer().readChunk(request.getChunkIndex());
      continues = !chunk.getLast();
      return chunk.setTransferId(transferId);
    } catch (DamagedDataException damage) {
      throw store.markCorrupt(open.transfer().getIds(), damage);
    } finally {
      if (continues) {
        putTransfer(transferId, open);
      } else {
        open.transfer().close();
      }
    }
  }

  /** Releases the transfers whose timeout has passed. Call it periodically. */
  public synchronized void expireTransfers() {
    for (Iterator<OpenTransfer> iterator = transfers.values().iterator(); iterator.hasNext(); ) {
      OpenTransfer open = iterator.next();
      if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - open.startNanos())
          > open.timeoutMillis()) {
        iterator.remove();
        open.transfer().close();
      }
    }
  }

  /** Removes the transfer while it is read, so that nothing else reads or closes it. */
  private synchronized OpenTransfer takeTransfer(long transferId) {
    OpenTransfer open = transfers.remove(transferId);
    if (open == null) {
      throw EngineException.invalidArgument(
          "transfer_id=%d is unknown or has expired".formatted(transferId));
    }
    return open;
  }

  private synchronized void putTransfer(long transferId, OpenTransfer open) {
    transfers.put(transferId, open);
    if (transfers.size() > MAX_TRANSFER_COUNT) {
      transfers.sequencedValues().removeFirst().transfer().close();
    }
  }

  private Transfer startTransfer(FetchRowsetsRequest request) {
    SegmentSet.Lease lease = store.getSegments().acquireLease();
    try {
      Replica replica =
          Replica.checkUsable(
              store.getDurableState().findReplica(request.getTabletId()),
              request.getTabletId(),
              request.getReplicaId());
      VersionResolver.checkContiguous(replica, request.getVersion());
      List<Rowset> gapRowsets = tileGaps(replica, request);
      List<Rowset> rowsets =
          gapRowsets != null
              ? gapRowsets
              : replica.getLiveRowsets().getRowsetsEndingIn(1, replica.getContiguousVersion());
      return new Transfer(replica, rowsets, gapRowsets != null, store.getSegments(), lease);
    } catch (RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  private @Nullable List<Rowset> tileGaps(Replica replica, FetchRowsetsRequest request) {
    List<Rowset> rowsets = new ArrayList<>();
    long previousEndVersion = 0;
    try {
      for (VersionRange gap : request.getGapsList()) {
        RequestException.checkAtLeast(
            "start_version", gap.getStartVersion(), previousEndVersion + 1);
        RequestException.checkAtLeast("end_version", gap.getEndVersion(), gap.getStartVersion());
        RequestException.checkAtLeast("version", request.getVersion(), gap.getEndVersion());
        List<Rowset> tiling =
            versionResolver.findTiling(replica, gap.getStartVersion(), gap.getEndVersion());
        if (tiling == null) {
          return null;
        }
        rowsets.addAll(tiling);
        previousEndVersion = gap.getEndVersion();
      }
    } catch (DamagedDataException damage) {
      throw store.markCorrupt(replica.getIds(), damage);
    }
    return rowsets;
  }
}
