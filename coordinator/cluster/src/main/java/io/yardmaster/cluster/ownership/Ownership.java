package io.yardmaster.cluster.ownership;

import io.yardmaster.metadata.proto.Job;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides work among the live coordinators, which it names by RPC address. Coordinators may
 * disagree for a moment, so no safety rule depends on it. Thread-safe.
 */
public interface Ownership {
  /**
   * Counts a load of {@code rowBytes} that has arrived here, and returns the peer that should group
   * it, or null for this coordinator.
   *
   * @param maxGroupBytes the size of a full group, which bounds the byte rate of one owner
   */
  @Nullable String routeLoad(long tableId, long rowBytes, long maxGroupBytes);

  /**
   * Returns the peer that computes the deltas of a partition's tablets for all coordinators, or
   * null for this coordinator. A failed probe does not change it, because a new owner has to fill
   * its key index, which takes longer than most pauses.
   */
  @Nullable String findDeltaOwner(long tableId, long partitionId);

  /**
   * Returns the one or two coordinators, which may include this one, that run the cached queries of
   * {@code key} and so hold their entries. None has failed a probe.
   */
  List<String> listQueryOwners(WorkKey key);

  /**
   * Returns the part of an equal share that {@code address} should own: 1 unless it is slow, and 0
   * for the master of many coordinators.
   */
  double getWeight(String address);

  /** Reports this coordinator's scheduling delay to the master, which derives the weights. */
  void attachDelayMeter(LongSupplier delayNanos);

  /** Counts a query that has run here as an owner's work. */
  void recordQuery(WorkKey key, long cpuNanos);

  /**
   * Returns the tables whose routed queries have recently run here, and now all go to other
   * coordinators: by table id, the time since the last one ended.
   */
  Map<Long, Duration> listFormerTables();

  /** Restores the master's assignments from {@code file}, and keeps that up to date. Blocks. */
  void attachPlanFile(OwnerPlanFile file);

  /** Returns the peers that may hold a copy of a cache entry. */
  List<String> listEntryOwners();

  /**
   * Returns whether {@code peerAddress} builds a cache entry for which both it and this coordinator
   * have a waiting build. It is true on exactly one of the two, so they never wait for each other.
   */
  boolean hasBuildPrecedence(String peerAddress);

  /**
   * Returns the new runners, by job id, of the running jobs that should move. Each is one of {@code
   * eligibleAddresses}. Only the master asks, and it journals the result.
   */
  Map<Long, String> planJobAssignments(Collection<Job> jobs, Collection<String> eligibleAddresses);
}
