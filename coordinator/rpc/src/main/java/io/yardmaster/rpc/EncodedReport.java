package io.yardmaster.rpc;

import com.google.protobuf.ByteString;

/**
 * A tablet report whose replica list is still serialized, so that no I/O thread decodes it and a
 * report that a newer one replaces is never decoded at all.
 *
 * @param body a serialized {@code ReportTabletsRequest}, not yet validated
 */
public record EncodedReport(long clusterId, long nodeId, long epoch, ByteString body) {}
