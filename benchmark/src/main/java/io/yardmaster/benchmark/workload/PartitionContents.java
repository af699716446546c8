package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Row;
import io.yardmaster.testing.history.RowChanges;
import io.yardmaster.testing.history.RowList;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** Generates the rows of one partition and tracks the keys that it holds. Thread-safe. */
final class PartitionContents {
  private static final int KEY_ATTEMPT_COUNT = 4;

  private final KeyModel keyModel;
  private final int age;

  /** The latest row of each shipment; empty for a DUPLICATE table, whose rows never change. */
  private final RowList latestRows = new RowList();

  /** Shipments with an unacknowledged write. A second write would make the outcome ambiguous. */
  private final BitSet lockedShipments = new BitSet();

  private int shipmentCount;

  PartitionContents(KeyModel keyModel, int age) {
    this.keyModel = keyModel;
    this.age = age;
  }

  synchronized int getShipmentCount() {
    return shipmentCount;
  }

  /** Returns a row to send, and adds its effect to {@code changes}. */
  synchronized Row generateRow(RandomGenerator random, double updateShare, RowChanges changes) {
    if (shipmentCount > 0 && random.nextDouble() < updateShare) {
      for (int attempt = 0; attempt < KEY_ATTEMPT_COUNT; attempt++) {
        int shipment = random.nextInt(shipmentCount);
        if (!lockedShipments.get(shipment)) {
          return generateUpdate(random, latestRows.get(shipment), changes);
        }
      }
    }
    Row row =
        drawRow(
            random,
            shipmentCount++,
            Freight.HUBS.drawRank(random),
            Freight.CUSTOMERS.drawRank(random),
            drawStatus(random));
    if (keyModel != KeyModel.DUPLICATE) {
      latestRows.add(row);
      lockedShipments.set(row.shipment());
    }
    changes.added().add(row);
    return row;
  }

  synchronized void unlockShipment(int shipment) {
    lockedShipments.clear(shipment);
  }

  /**
   * Keeps the hub and the customer, so that an update never moves a row out of a query's filter.
   */
  private Row generateUpdate(RandomGenerator random, Row previous, RowChanges changes) {
    boolean replaces = keyModel == KeyModel.UNIQUE;
    Row row =
        drawRow(
            random,
            previous.shipment(),
            previous.hub(),
            previous.customer(),
            replaces ? drawStatus(random) : previous.status());
    Row result =
        replaces
            ? row
            : new Row(
                age,
                row.shipment(),
                row.hub(),
                row.customer(),
                row.status(),
                previous.parcelCount() + row.parcelCount(),
                previous.weightGrams() + row.weightGrams(),
                previous.auditCode() + row.auditCode());
    latestRows.set(row.shipment(), result);
    lockedShipments.set(row.shipment());
    changes.removed().add(previous);
    changes.added().add(result);
    return row;
  }

  private Row drawRow(RandomGenerator random, int shipment, int hub, int customer, int status) {
    return new Row(
        age,
        shipment,
        hub,
        customer,
        status,
        random.nextInt(1, 10),
        random.nextInt(100, 70_000),
        random.nextLong(1L << 40));
  }

  private static int drawStatus(RandomGenerator random) {
    return random.nextInt(Freight.STATUSES.size());
  }
}
