package io.yardmaster.master.repair;

import com.google.common.collect.SetMultimap;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.term.Term;

/**
 * What all repairs of one term share.
 *
 * @param divergedBuckets by partition id: tablets with a version that the journal never committed
 */
record RepairContext(
    Term term,
    NodeMonitor nodes,
    ReplicaPlacer placer,
    NodeCommands nodeCommands,
    CloneLimiter cloneLimiter,
    SetMultimap<Long, Integer> divergedBuckets) {}
