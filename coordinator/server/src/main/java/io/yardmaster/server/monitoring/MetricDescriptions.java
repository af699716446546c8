package io.yardmaster.server.monitoring;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import org.jspecify.annotations.Nullable;

/** Supplies the help text of the metrics that are registered without one. */
final class MetricDescriptions implements MeterFilter {
  @Override
  public Meter.Id map(Meter.Id id) {
    return new Meter.Id(
        id.getName(), Tags.of(id.getTags()), id.getBaseUnit(), findDescription(id), id.getType());
  }

  private static @Nullable String findDescription(Meter.Id id) {
    return switch (id.getName()) {
      case "process.resident.memory" -> "Resident set size of the process";
      case "yardmaster.admission.target.latency.seconds" ->
          "Publish latency above which large scans are slowed";
      case "yardmaster.admission.used" -> "Bytes, permits or connections in use, by resource";
      case "yardmaster.admission.limit" -> "The most bytes, permits or connections, by resource";
      case "yardmaster.admission.waiting" -> "Requests in the queue, by resource";
      case "yardmaster.admission.delay" ->
          "Time that requests have spent in the queue, by resource";
      case "yardmaster.admission.rejections" -> "Rejections for overload, by resource and reason";
      case "yardmaster.deltas.pushed.bytes" ->
          "Written rows sent to the coordinators that cache results";
      case "yardmaster.deltas.fetches" -> "Calls for the changed rows that a peer has";
      case "yardmaster.deltas.read.keys" -> "Changed keys whose rows were read from the nodes";
      case "yardmaster.deltas.indexed.keys" -> "Changed keys that the key index has answered";
      case "yardmaster.deltas.filled.rows" ->
          "Rows that scans of whole tablets put into the key index";
      case "yardmaster.deltas.read.duration" -> "Time of a read of changed rows from the nodes";
      case "yardmaster.deltas.gaps" ->
          "Times that a cached result lacked the changed rows of a version, by cause";
      case "yardmaster.journal.append" ->
          "Time from proposing a journal entry to applying it, on the master";
      case "yardmaster.journal.read.index" -> "Time of a read barrier's round to the leader";
      case "yardmaster.journal.term" -> "Raft term of this coordinator";
      case "yardmaster.journal.applied.index" -> "Index of the last applied journal entry";
      case "yardmaster.journal.state" -> "1 for this coordinator's journal state, else 0";
      case "yardmaster.journal.log" -> "Disk space of the journal's log";
      case "yardmaster.journal.snapshot" ->
          "Disk space of the journal's snapshots, with the labels";
      case "yardmaster.load.duration" -> "Time from the start of a load to its outcome, by status";
      case "yardmaster.load.redo.log.bytes" ->
          "Compressed rows of two-phase loads that were written to shared redo logs.";
      case "yardmaster.load.redo.log.reads" ->
          "Reads of a logged pre-commit's rows, by source: memory, peer or nodes.";
      case "yardmaster.load.second.phase" ->
          "Time from a two-phase load's commit request to its visibility";
      case "yardmaster.load.phase" -> "Time that successful loads spent in each phase";
      case "yardmaster.load.group.overlaps" ->
          "Shared transactions that started before an earlier one of their partitions had ended";
      case "yardmaster.load.group.size" -> "Loads in each shared transaction";
      case "yardmaster.load.node.interval" -> "Wait that the nodes' compaction imposes on loads";
      case "yardmaster.master.cloned.bytes" ->
          "Bytes that repair and rebalancing have copied, by kind";
      case "yardmaster.master.moved.bytes" -> "Size of the replicas that rebalancing has moved";
      case "yardmaster.master.moves" -> "Replicas that rebalancing has moved, by reason";
      case "yardmaster.master.publish" -> "Time from a transaction's commit to its visibility";
      case "yardmaster.master.repair.pauses" -> "Pauses of a table's commits for a replica change";
      case "yardmaster.master.report" -> "Time to compare a node's report with the metadata";
      case "yardmaster.master.reported.replicas" -> "Replicas in the compared reports";
      case "yardmaster.planner.cache_hits" -> "Queries that used a cached plan";
      case "yardmaster.planner.cache_misses" -> "Queries that found no valid cached plan";
      case "yardmaster.query.fragments" -> "Fragments sent to storage nodes";
      case "yardmaster.query.fragment.seconds" -> "Time that storage nodes spent in fragments";
      case "yardmaster.query.scan.rows" -> "Rows that storage nodes scanned";
      case "yardmaster.query.scan.retries" -> "Scans sent to other replicas after a failure";
      case "yardmaster.query.scan.hedges" -> "Scans sent to other replicas because they were slow";
      case "yardmaster.query.restarts" ->
          "Queries started again, with another plan or without a node";
      case "yardmaster.query.routing.answers" ->
          "Time of this coordinator's queries on the owner that answered them, by that owner";
      case "yardmaster.query.routing.retries" ->
          "Queries that also went to another coordinator, by what their owner's reply was";
      case "yardmaster.query.routing.running" -> "Queries that run here as their owner";
      case "yardmaster.query.routing.served" -> "Queries that this coordinator ran for its peers";
      case "yardmaster.query.result_cache.bypasses" ->
          "Requests to scan instead of waiting for a cache entry that is being built or lags";
      case "yardmaster.query.result_cache.requests" ->
          "Partitions taken from the result cache (hit) or scanned (miss)";
      case "yardmaster.query.result_cache.keyed_bytes" ->
          "The part of the result cache that keyed views hold";
      case "yardmaster.query.result_cache.shared" -> "Waits for a build that another query started";
      case "yardmaster.query.result_cache.builds" ->
          "Builds of cache entries: scanned, copied from a peer, or failed";
      case "yardmaster.query.result_cache.build_rows" ->
          "Rows that builds scanned on storage nodes, and merged here";
      case "yardmaster.query.result_cache.build_time" -> "Time of the builds of cache entries";
      case "yardmaster.query.result_cache.missed_rows" ->
          "Rows of the partitions that queries missed, by cause";
      case "yardmaster.query.result_cache.advances" ->
          "Cache entries that advanced to a later version, or were dropped instead";
      case "yardmaster.query.result_cache.evictions" -> "Cache entries evicted for lack of memory";
      case "yardmaster.query.result_cache.verifications" ->
          "Comparisons of a cache entry with a fresh scan";
      case "yardmaster.query.result_cache.entries" -> "Entries in the result cache";
      case "yardmaster.query.result_cache.bytes" -> "Size of the result cache";
      case "yardmaster.query.result_cache.disk_bytes" -> "Size of the result cache's files";
      case "yardmaster.query.result_cache.disk_written_bytes" ->
          "Bytes written to the result cache's files";
      case "yardmaster.query.result_cache.disk_restores" ->
          "Cache entries and rows of keyed views that were restored from files, or could not be";
      case "yardmaster.rpc.calls" -> "Calls to storage nodes and coordinators, by lane";
      case "yardmaster.rpc.request.bytes" -> "Request bytes of outgoing calls, by lane";
      case "yardmaster.rpc.unanswered.calls" ->
          "Outgoing calls that ended without a reply, by lane";
      case "yardmaster.security.failed.logins" -> "Refused MySQL and HTTP logins";
      case "yardmaster.statement.duration" -> "Time of SQL queries and writes, by kind";
      case "yardmaster.statement.errors" -> "Failed SQL statements, by error code";
      default -> id.getDescription();
    };
  }
}
