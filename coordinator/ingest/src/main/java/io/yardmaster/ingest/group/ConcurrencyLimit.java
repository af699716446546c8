package io.yardmaster.ingest.group;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.LongConsumer;

/**
 * Bounds the tables that have a group between write and visibility. When the nodes or the master
 * run out of CPU or disk time, loads then wait here, where they share transactions, instead of in
 * the nodes' queues, where they also delay queries. Confined to the event loop.
 */
final class ConcurrencyLimit {
  /** A group leaves after this wait even without a slot, since a longer one would save little. */
  static final long MAX_WAIT_NANOS = Duration.ofMillis(600).toNanos();

  /** An older group waits for a failed replica and not for a busy one, so it holds no slot. */
  private static final long SLOT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A table has one slot, for its latest group, so a stuck partition cannot take them all. */
  private record Slot(LoadGroup group, long startNanos) {}

  private final int slotCount;
  private final SequencedMap<Long, Slot> slotsByTableId = new LinkedHashMap<>();
  private final SequencedSet<Long> waitingTableIds = new LinkedHashSet<>();

  ConcurrencyLimit(int slotCount) {
    this.slotCount = slotCount;
  }

  /** Returns whether a slot is free. If none is, the table joins the queue for one. */
  boolean requestSlot(long tableId, long nowNanos) {
    while (!slotsByTableId.isEmpty()
        && nowNanos - slotsByTableId.firstEntry().getValue().startNanos() > SLOT_TIMEOUT_NANOS) {
      slotsByTableId.pollFirstEntry();
    }
    if (!hasFreeSlot()) {
      waitingTableIds.add(tableId);
    }
    return hasFreeSlot();
  }

  void takeSlot(LoadGroup group, long nowNanos) {
    slotsByTableId.putLast(group.getSchema().tableId(), new Slot(group, nowNanos));
  }

  /** Offers the free slots to the waiting tables, in their order of arrival. */
  void releaseSlot(LoadGroup group, LongConsumer startTable) {
    slotsByTableId.computeIfPresent(
        group.getSchema().tableId(), (_, slot) -> slot.group().equals(group) ? null : slot);
    while (hasFreeSlot() && !waitingTableIds.isEmpty()) {
      startTable.accept(waitingTableIds.removeFirst());
    }
  }

  private boolean hasFreeSlot() {
    return slotsByTableId.size() < slotCount;
  }
}
