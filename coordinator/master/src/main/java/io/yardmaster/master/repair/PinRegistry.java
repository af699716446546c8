package io.yardmaster.master.repair;

import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.TabletLayout;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * What the open streaming loads have reported in the last seconds. A new replica lacks the rows
 * that they have written, and nodes do not list an open rowset.
 */
final class PinRegistry {
  private static final Duration PIN_DURATION = Duration.ofSeconds(4);

  private record Pin(LongSet partitionIds, LongSet writtenReplicaIds) {
    boolean isWritten(Replica replica) {
      return writtenReplicaIds.contains(replica.id());
    }

    boolean hasMajority(List<Replica> voters, int replicationFactor) {
      return voters.stream().filter(this::isWritten).count()
          >= TabletLayout.computeMajority(replicationFactor, voters.size());
    }
  }

  private final MasterContext masterContext;
  private final Queue<Pin> pins = new ArrayDeque<>();

  /** One future for each replica change that is planned and not yet decided. */
  private final Map<Long, CompletableFuture<Void>> pendingChanges = new HashMap<>();

  private final long startNanos;
  private long changeCount;

  PinRegistry(MasterContext masterContext) {
    this.masterContext = masterContext;
    startNanos = masterContext.nanoTime();
  }

  /** Registers a planned replica change. Run the result once the change is decided. */
  Runnable addPendingChange() {
    CompletableFuture<Void> decision = new CompletableFuture<>();
    long changeNumber = changeCount++;
    pendingChanges.put(changeNumber, decision);
    return () -> {
      pendingChanges.remove(changeNumber);
      decision.complete(null);
    };
  }

  /** Runs {@code callback} once the changes that were planned without these pins are decided. */
  void addPins(ReplicaPins request, Runnable callback) {
    pins.add(
        new Pin(
            new LongOpenHashSet(request.getPartitionIdsList()),
            new LongOpenHashSet(request.getWrittenReplicaIdsList())));
    masterContext.schedule(PIN_DURATION, pins::remove);
    CompletableFuture.allOf(pendingChanges.values().toArray(CompletableFuture[]::new))
        .thenRun(callback);
  }

  /** Returns whether a load has a majority of {@code voters}, but not of {@code newVoters}. */
  boolean losesMajority(List<Replica> voters, List<Replica> newVoters, int replicationFactor) {
    return pins.stream()
        .anyMatch(
            pin ->
                pin.hasMajority(voters, replicationFactor)
                    && !pin.hasMajority(newVoters, replicationFactor));
  }

  boolean isPinned(long partitionId) {
    return pins.stream().anyMatch(pin -> pin.partitionIds().contains(partitionId));
  }

  /**
   * Returns whether a load may lose its majority if {@code promoted} replaces {@code voter}. A new
   * master assumes so until the pins of its predecessor would have expired.
   */
  boolean needsVoter(Replica voter, Replica promoted, List<Replica> voters, int majority) {
    return masterContext.nanoTime() - startNanos < PIN_DURATION.toNanos()
        || pins.stream()
            .filter(pin -> pin.isWritten(voter) && !pin.isWritten(promoted))
            .anyMatch(pin -> voters.stream().filter(pin::isWritten).count() == majority);
  }
}
