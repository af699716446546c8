package io.yardmaster.routineload;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.ingest.stream.RecordLoader;

/** What the routine loads of one coordinator share. */
record RoutineLoadContext(
    ClusterContext cluster,
    RecordLoader loader,
    LoadPrivilegeCheck privilegeCheck,
    KafkaConnections connections,
    FetchMemory memory,
    BatchPacer pacer) {}
