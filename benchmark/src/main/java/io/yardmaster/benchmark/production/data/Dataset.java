package io.yardmaster.benchmark.production.data;

import static io.yardmaster.benchmark.production.data.DataClock.DAY_SECONDS;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables that share their keys: one table, or tracked shipments and their scans. The values of
 * a row are a function of the seed, its key and the load that wrote it. Thread-safe.
 */
public final class Dataset {
  public static final int HISTORY_DAY_COUNT = 30;
  public static final int HISTORY_SCANS_PER_SHIPMENT = 6;

  /** Older shipments are delivered, and get no further writes. */
  static final int ACTIVE_DAY_COUNT = 3;

  private static final int MAX_WEIGHT_GRAMS = 70_000;
  private static final int MAX_SCAN_INTERVAL_SECONDS = 4 * 3600;
  private static final int NEW_SHIPMENTS_PER_SECOND = 2000;

  private final List<FactTable> tables;
  private final Domains domains;
  private final long seed;
  private final int historyKeyCount;
  private final int startSecond;
  private final KeyAllocator keys;

  /** {@code historyKeyCount} is the number of preloaded keys. */
  public Dataset(List<FactTable> tables, Domains domains, long seed, int historyKeyCount) {
    this.tables = tables;
    this.domains = domains;
    this.seed = HashCommon.murmurHash3(seed * 31 + tables.getFirst().name().hashCode());
    this.historyKeyCount = historyKeyCount;
    startSecond = domains.getClock().getStartSecond();
    keys =
        new KeyAllocator(
            tables.getFirst().kind().isTracking()
                ? historyKeyCount - historyKeyCount / HISTORY_DAY_COUNT * ACTIVE_DAY_COUNT
                : 0);
  }

  /** Returns the only table, or the tracked shipments and then the scans. */
  public List<FactTable> getTables() {
    return tables;
  }

  public Domains getDomains() {
    return domains;
  }

  public KeyAllocator getKeys() {
    return keys;
  }

  public int getHistoryKeyCount() {
    return historyKeyCount;
  }

  /** Sets {@code row} to what {@code load} writes, after {@code fullRevision} wrote all columns. */
  public void computeRow(Row row, PlannedLoad load, int age, int index, int fullRevision) {
    TableKind kind = load.table().kind();
    row.age = age;
    row.shipmentId = ShipmentIds.getShipmentId(age, index);
    row.keyHash = HashCommon.murmurHash3(seed ^ row.shipmentId);
    row.revision = load.revision();
    row.fullRevision = fullRevision;
    long writeHash = HashCommon.murmurHash3(row.keyHash + load.revision());
    // In an aggregate table, the hub and the status are part of the key.
    long stateHash = kind == TableKind.TOTALS ? row.keyHash >>> 32 : writeHash;
    row.hub = domains.selectHub(stateHash);
    row.status = (int) (stateHash >>> 12) & 7;
    row.customer = fullRevision == Row.NO_REVISION ? 0 : domains.selectCustomer(row.keyHash);
    row.weightGrams = 1 + (writeHash >>> 16) % MAX_WEIGHT_GRAMS;
    row.auditCode = HashCommon.murmurHash3(writeHash) >> 28;
    if (kind.isTracking()) {
      setTrackingTimes(row, load, index);
    } else if (load.historyStep() == PlannedLoad.LIVE) {
      row.second = load.second() - age * DAY_SECONDS;
    } else {
      row.second = (int) ((writeHash >>> 40) % (startSecond + 1)) - age * DAY_SECONDS;
    }
  }

  /**
   * The scans of a shipment have ascending times, and its history ends before the driver's start.
   */
  private void setTrackingTimes(Row row, PlannedLoad load, int index) {
    int historyEnd = startSecond - 2 * HISTORY_SCANS_PER_SHIPMENT;
    row.createdSecond =
        index < historyKeyCount
            ? historyEnd
                - (int)
                    ((long) (historyKeyCount - index)
                        * (HISTORY_DAY_COUNT - 1)
                        * DAY_SECONDS
                        / historyKeyCount)
            : startSecond + (index - historyKeyCount) / NEW_SHIPMENTS_PER_SECOND;
    if (load.historyStep() == PlannedLoad.LIVE) {
      row.second = load.second();
      return;
    }
    int interval =
        Math.min(
            MAX_SCAN_INTERVAL_SECONDS,
            (startSecond - row.createdSecond) / (HISTORY_SCANS_PER_SHIPMENT + 1));
    row.second = row.createdSecond + (load.historyStep() + 1) * interval;
    if (load.table().kind() == TableKind.TRACKED_SHIPMENTS
        && row.createdSecond < startSecond - ACTIVE_DAY_COUNT * DAY_SECONDS) {
      row.status = Domains.DELIVERED;
    }
  }

  /** Returns the stored value of each column of {@code row} as text, or null for NULL. */
  public List<@Nullable String> listValues(FactTable table, Row row) {
    List<@Nullable String> values = new ArrayList<>();
    for (CoreColumn column : table.kind().columns) {
      TextBuffer text = new TextBuffer(32);
      column.appendValue(text, row, domains.getClock());
      boolean isNull = row.fullRevision == Row.NO_REVISION && column.constraint.equals("NULL");
      values.add(isNull ? null : text.toString());
    }
    for (int index = 0; index < table.countAttributes(false); index++) {
      int revision = index < table.countAttributes(true) ? row.revision : row.fullRevision;
      values.add(
          revision == Row.NO_REVISION ? null : table.attributes().getValue(row, revision, index));
    }
    return values;
  }
}
