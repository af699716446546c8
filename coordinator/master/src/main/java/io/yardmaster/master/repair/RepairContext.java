package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;

/** What all repairs of one term share. */
record RepairContext(
    MasterContext masterContext,
    NodeMonitor nodes,
    ReplicaPlacer placer,
    NodeCommands nodeCommands,
    CloneLimiter cloneLimiter,
    CloneTimeouts cloneTimeouts,
    DivergenceTracker divergence,
    DiscardedRowsDetector discardedRows,
    OutdatedReplicaTracker outdatedReplicas,
    RepairFailures failures,
    ObservationHolds observationHolds,
    RowsetRestager restager,
    PinRegistry pins,
    PromotionDelays promotionDelays,
    MoveLog moveLog) {}
