package io.yardmaster.query.dispatch;

import io.micrometer.core.instrument.Counter;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.EventLoop;
import io.yardmaster.rpc.StorageClient;
import java.util.random.RandomGenerator;

/** What the stages of all queries share. Every component is thread-safe. */
record DispatchServices(
    StorageClient storageClient,
    EventLoop eventLoop,
    RandomGenerator random,
    Topology topology,
    NodeLinks links,
    ReplicaSelector selector,
    ScanSplitter splitter,
    HedgePolicy hedgePolicy,
    FragmentMemoryLimit memoryLimit,
    MergeMemory mergeMemory,
    Counter fragmentCounter,
    Counter nodeSecondsCounter,
    Counter scannedRowCounter,
    Counter retryCounter,
    Counter hedgeCounter) {}
