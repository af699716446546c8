package io.yardmaster.adoption.check;

import com.google.protobuf.ByteString;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.PrecommitRedoLogFormat;
import io.yardmaster.metadata.StreamAssembler;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaInfo;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Reads the last version of one replica of a shared redo log. */
record RedoLogScanner(StorageTier tier, StoredReplica log) {

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  Set<Long> listStreamIds() {
    return PrecommitRedoLogFormat.decodeStreamIds(
        scanLog(PrecommitRedoLogFormat.createStreamIdScan()));
  }

  /** Returns fewer than {@code byteCount} bytes if the log lacks a segment. */
  ByteString readBytes(long streamId, long byteOffset, long byteCount) {
    StreamAssembler assembler = new StreamAssembler(byteOffset);
    assembler.addBatches(
        scanLog(PrecommitRedoLogFormat.createScan(streamId, byteOffset, byteOffset + byteCount)));
    return assembler.takeContiguousBytes();
  }

  private List<ColumnBatch> scanLog(PlanNode.Scan scan) {
    ReplicaInfo info = log.info();
    return tier.runFragment(
        log.node(),
        PrecommitRedoLogFormat.createFragment(
            info.getTabletId(), info.getReplicaId(), info.getMaxVersion(), scan),
        TIMEOUT);
  }
}
