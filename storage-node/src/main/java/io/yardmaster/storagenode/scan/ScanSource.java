package io.yardmaster.storagenode.scan;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.SegmentSet;
import io.yardmaster.storagenode.read.ContentsReader;
import io.yardmaster.storagenode.read.KeyRange;
import io.yardmaster.storagenode.rowset.ColumnList;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.Store;
import io.yardmaster.storagenode.store.VersionResolver;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Opens scans on the durable state. Thread-safe. */
public final class ScanSource {
  /** The work of seeking to one key in one run, as the number of rows that take as long to scan. */
  private static final long SEEK_COST_ROWS = 256;

  /** What a scan prepares once for all its replicas of one schema. */
  private record SchemaAccess(ContentsReader reader, List<KeyRange> ranges) {}

  private final Store store;
  private final ExpressionCompiler compiler;
  private final VersionResolver versionResolver;

  public ScanSource(Store store, ExpressionCompiler compiler) {
    this.store = store;
    this.compiler = compiler;
    versionResolver = new VersionResolver(store);
  }

  /**
   * Retains the requested versions until the result is closed. It reads the disk only for a version
   * that has been compacted. The predicate of {@code scan} must have been type-checked.
   *
   * @throws RequestException naming every replica at fault (Q2)
   */
  public ReplicaScan openScan(PlanNode.Scan scan, ScanReplicas replicas) {
    int replicaCount = replicas.getTabletIdsCount();
    if (replicas.getReplicaIdsCount() != replicaCount
        || replicas.getVersionsCount() != replicaCount) {
      throw EngineException.invalidArgument(
          "A scan has %d tablet_ids, %d replica_ids and %d versions, expected equal counts"
              .formatted(replicaCount, replicas.getReplicaIdsCount(), replicas.getVersionsCount()));
    }
    ScanBuilder builder = new ScanBuilder(scan);
    SegmentSet.Lease lease = store.getSegments().acquireLease();
    try {
      for (int index = 0; index < replicaCount; index++) {
        builder.addReplica(
            replicas.getTabletIds(index),
            replicas.getReplicaIds(index),
            replicas.getVersions(index));
      }
      return builder.buildScan(lease);
    } catch (RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  static ReplicaResult.Builder createFault(
      long tabletId, long replicaId, RequestException refusal) {
    return ReplicaResult.newBuilder()
        .setTabletId(tabletId)
        .setReplicaId(replicaId)
        .setStatus(refusal.getStatus())
        .setMessage(refusal.getMessage());
  }

  private List<Rowset> resolveVersion(Replica replica, long version) {
    VersionResolver.checkContiguous(replica, version);
    try {
      List<Rowset> rowsets = versionResolver.findTiling(replica, 1, version);
      if (rowsets == null) {
        throw new RequestException(
            Status.VERSION_COMPACTED,
            "version=%d of tablet_id=%d is no longer readable"
                .formatted(version, replica.getTabletId()));
      }
      return rowsets;
    } catch (DamagedDataException damage) {
      throw store.markCorrupt(replica.getIds(), damage);
    }
  }

  private final class ScanBuilder {
    private final PlanNode.Scan scan;
    private final ColumnList columns;
    private final List<Expr> conjuncts;
    private final IdentityHashMap<ReplicaSchema, SchemaAccess> accesses = new IdentityHashMap<>(2);
    private final List<ScanTarget> targets = new ArrayList<>();
    private final List<ReplicaResult> faults = new ArrayList<>();
    private long estimatedRowCount;

    ScanBuilder(PlanNode.Scan scan) {
      this.scan = scan;
      columns = new ColumnList(scan.getColumnsList());
      conjuncts =
          scan.hasPredicate()
              ? ExpressionCodec.decode(scan.getPredicate()).getConjuncts()
              : List.of();
    }

    void addReplica(long tabletId, long replicaId, long version) {
      Replica replica = null;
      try {
        replica =
            Replica.checkUsable(store.getDurableState().findReplica(tabletId), tabletId, replicaId);
        addTarget(replica, resolveVersion(replica, version));
      } catch (RequestException refusal) {
        ReplicaResult.Builder fault = createFault(tabletId, replicaId, refusal);
        if (replica != null) {
          fault
              .setContiguousVersion(replica.getContiguousVersion())
              .setRowsetCount(replica.getRowsetCount());
        }
        faults.add(fault.build());
      }
    }

    ReplicaScan buildScan(SegmentSet.Lease lease) {
      if (!faults.isEmpty()) {
        throw new RequestException(
            faults.getFirst().getStatus(), faults.getFirst().getMessage(), faults);
      }
      return new ReplicaScan(store, scan, targets, estimatedRowCount, lease);
    }

    private void addTarget(Replica replica, List<Rowset> rowsets) {
      long rowCount = Rowset.sumRowCounts(rowsets);
      if (rowCount == 0) {
        return;
      }
      SchemaAccess access = getAccess(replica.getSchema());
      List<KeyRange> ranges = access.ranges();
      if (ranges.size() > 1 && ranges.size() > rowCount / Batch.TARGET_ROW_COUNT) {
        // There are more ranges than blocks, so one pass reads less than the seeks would.
        ranges =
            List.of(new KeyRange(ranges.getFirst().lowerBound(), ranges.getLast().upperBound()));
      }
      List<RowsetPart> parts = Rowset.concatenateParts(rowsets);
      boolean isLookUp = ranges.getFirst().isSingleKey(replica.getSchema().keyColumnCount());
      estimatedRowCount +=
          isLookUp ? Math.min(rowCount, SEEK_COST_ROWS * parts.size() * ranges.size()) : rowCount;
      targets.add(new ScanTarget(replica.getIds(), parts, access.reader(), ranges));
    }

    private SchemaAccess getAccess(ReplicaSchema schema) {
      SchemaAccess access = accesses.get(schema);
      if (access == null) {
        access =
            new SchemaAccess(
                new ContentsReader(store.getSegments(), compiler, schema, columns),
                KeyRanges.deriveRanges(conjuncts, columns, schema));
        accesses.put(schema, access);
      }
      return access;
    }
  }
}
