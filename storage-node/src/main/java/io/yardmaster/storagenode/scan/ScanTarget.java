package io.yardmaster.storagenode.scan;

import io.yardmaster.storagenode.read.ContentsReader;
import io.yardmaster.storagenode.read.KeyRange;
import io.yardmaster.storagenode.rowset.RowsetPart;
import io.yardmaster.storagenode.store.ReplicaIds;
import java.util.List;

/**
 * One replica of a scan, resolved to the parts that make up the requested version.
 *
 * @param reader is shared by the scan's replicas that have the same schema
 * @param ranges the key ranges to read, one after the other
 */
record ScanTarget(
    ReplicaIds ids, List<RowsetPart> parts, ContentsReader reader, List<KeyRange> ranges) {}
