package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Row;
import io.yardmaster.testing.history.RowChanges;
import io.yardmaster.testing.history.RowList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Generates the rows of one partition and tracks the keys that it holds. Without a {@code second},
 * a row gets a pseudo-random event time. Thread-safe.
 */
final class PartitionContents {
  private static final int KEY_ATTEMPT_COUNT = 4;
  private static final double HUB_CHANGE_SHARE = 0.5;
  private static final double CUSTOMER_CHANGE_SHARE = 0.05;

  /** The share of timed updates that take the oldest shipment, and so retract a minimum. */
  private static final double OLDEST_UPDATE_SHARE = 0.1;

  private static final long AUDIT_CODE_BOUND = 1L << 40;

  /** Keeps the sum over 250 million rows within a BIGINT. */
  private static final long LARGE_DATA_AUDIT_CODE_BOUND = 1L << 36;

  private final KeyModel keyModel;
  private final int age;
  private final boolean hasLargeData;

  /** The latest row of each shipment; empty for a DUPLICATE table, whose rows never change. */
  private final RowList latestRows = new RowList();

  /** Shipments with an unacknowledged write. A second write would make the outcome ambiguous. */
  private final IntSet lockedShipments = new IntOpenHashSet();

  private int shipmentCount;
  private int oldestUpdateCount;

  /** With {@code hasLargeData}, upserts also change hubs and customers. */
  PartitionContents(KeyModel keyModel, int age, boolean hasLargeData) {
    this.keyModel = keyModel;
    this.age = age;
    this.hasLargeData = hasLargeData;
  }

  synchronized int getShipmentCount() {
    return shipmentCount;
  }

  /** Returns the first of {@code count} new shipments for {@link #generateReservedRows}. */
  synchronized int reserveShipments(int count) {
    shipmentCount += count;
    if (keyModel != KeyModel.DUPLICATE) {
      // Spare capacity, since copying millions of rows during a run would delay its loads.
      latestRows.setSize(shipmentCount + shipmentCount / 4);
      latestRows.setSize(shipmentCount);
    }
    return shipmentCount - count;
  }

  /** Draws the rows outside the lock, so that many threads can fill one partition. */
  RowList generateReservedRows(
      RandomGenerator random,
      int firstShipment,
      int count,
      IntFunction<OptionalInt> secondOfShipment) {
    RowList rows = new RowList();
    rows.setSize(count);
    for (int index = 0; index < count; index++) {
      int shipment = firstShipment + index;
      rows.set(index, drawNewRow(random, shipment, secondOfShipment.apply(shipment)));
    }
    if (keyModel != KeyModel.DUPLICATE) {
      synchronized (this) {
        rows.stream().forEach(row -> latestRows.set(row.shipment(), row));
      }
    }
    return rows;
  }

  /** Returns a row to send, and adds its effect to {@code changes}. */
  synchronized Row generateRow(
      RandomGenerator random, double updateShare, OptionalInt second, RowChanges changes) {
    if (shipmentCount > 0 && random.nextDouble() < updateShare) {
      for (int attempt = 0; attempt < KEY_ATTEMPT_COUNT; attempt++) {
        int shipment =
            second.isPresent() && random.nextDouble() < OLDEST_UPDATE_SHARE
                ? oldestUpdateCount++ % shipmentCount
                : random.nextInt(shipmentCount);
        if (!lockedShipments.contains(shipment)) {
          return generateUpdate(random, latestRows.get(shipment), second, changes);
        }
      }
    }
    Row row = drawNewRow(random, shipmentCount++, second);
    if (keyModel != KeyModel.DUPLICATE) {
      latestRows.add(row);
      lockedShipments.add(row.shipment());
    }
    changes.added().add(row);
    return row;
  }

  synchronized void unlockShipment(int shipment) {
    lockedShipments.remove(shipment);
  }

  private Row generateUpdate(
      RandomGenerator random, Row previous, OptionalInt second, RowChanges changes) {
    boolean replaces = keyModel == KeyModel.UNIQUE;
    boolean moves = replaces && hasLargeData;
    Row row =
        drawRow(
            random,
            previous.shipment(),
            moves && random.nextDouble() < HUB_CHANGE_SHARE
                ? Freight.HUBS.drawRank(random)
                : previous.hub(),
            moves && random.nextDouble() < CUSTOMER_CHANGE_SHARE
                ? Freight.CUSTOMERS.drawRank(random)
                : previous.customer(),
            replaces ? drawStatus(random) : previous.status(),
            second);
    Row result = replaces ? row : foldRows(previous, row);
    latestRows.set(row.shipment(), result);
    lockedShipments.add(row.shipment());
    changes.removed().add(previous);
    changes.added().add(result);
    return row;
  }

  private Row foldRows(Row previous, Row row) {
    return new Row(
        age,
        row.shipment(),
        row.hub(),
        row.customer(),
        row.status(),
        previous.parcelCount() + row.parcelCount(),
        previous.weightGrams() + row.weightGrams(),
        previous.auditCode() + row.auditCode(),
        Math.max(previous.second(), row.second()));
  }

  private Row drawNewRow(RandomGenerator random, int shipment, OptionalInt second) {
    return drawRow(
        random,
        shipment,
        Freight.HUBS.drawRank(random),
        Freight.CUSTOMERS.drawRank(random),
        drawStatus(random),
        second);
  }

  private Row drawRow(
      RandomGenerator random, int shipment, int hub, int customer, int status, OptionalInt second) {
    int parcelCount = random.nextInt(1, 10);
    int weightGrams = random.nextInt(100, Freight.MAX_WEIGHT_GRAMS);
    long auditCode = random.nextLong(hasLargeData ? LARGE_DATA_AUDIT_CODE_BOUND : AUDIT_CODE_BOUND);
    long randomSecond =
        (10 + auditCode % 13) * 3600 + (10 + auditCode % 49) * 60 + 10 + auditCode % 50;
    return new Row(
        age,
        shipment,
        hub,
        customer,
        status,
        parcelCount,
        weightGrams,
        auditCode,
        second.orElse((int) randomSecond));
  }

  private static int drawStatus(RandomGenerator random) {
    return random.nextInt(Freight.STATUSES.size());
  }
}
