package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.rpc.TrafficClass;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The connections and the memory that a coordinator's writes share. Runs on the event loop. */
public final class WriteResources {
  private record Connection(long nodeId, TrafficClass trafficClass) {}

  private final Budget windowMemory;
  private final Budget laggingMemory;
  private final Map<Connection, ConnectionWindow> connectionWindows = new HashMap<>();

  /** The decided transactions that slow replicas still lack, oldest first. */
  private final SequencedMap<ReplicaWriter, Reservation> laggingWriters = new LinkedHashMap<>();

  WriteResources(Admission admission) {
    windowMemory = admission.getMemory(MemoryShare.WRITE_WINDOWS);
    laggingMemory = admission.getMemory(MemoryShare.LAGGING_WRITES);
  }

  public long getReservedBytes() {
    return windowMemory.getUsedAmount() + laggingMemory.getUsedAmount();
  }

  ConnectionWindow getConnectionWindow(long nodeId, TrafficClass trafficClass) {
    return connectionWindows.computeIfAbsent(
        new Connection(nodeId, trafficClass), _ -> new ConnectionWindow(trafficClass));
  }

  Reservation createWindowReservation() {
    return new Reservation(windowMemory);
  }

  /**
   * Reserves {@code byteCount} for {@code writer}, or returns false. To free memory it closes the
   * oldest writers: they wait for the slowest node, while a healthy node needs only the latest.
   */
  boolean tryAddLaggingWriter(ReplicaWriter writer, long byteCount) {
    Reservation reservation = new Reservation(laggingMemory);
    while (!reservation.tryGrowTo(byteCount, /* headroom= */ 0)) {
      if (laggingWriters.isEmpty() || byteCount > laggingMemory.getLimit()) {
        return false;
      }
      laggingWriters.sequencedKeySet().getFirst().close();
    }
    laggingWriters.put(writer, reservation);
    return true;
  }

  /** Lowers the reservation of {@code writer}, if it has one, and removes the writer at 0. */
  void shrinkLaggingWriter(ReplicaWriter writer, long byteCount) {
    Reservation reservation =
        byteCount == 0 ? laggingWriters.remove(writer) : laggingWriters.get(writer);
    if (reservation != null) {
      reservation.shrinkTo(byteCount);
    }
  }
}
