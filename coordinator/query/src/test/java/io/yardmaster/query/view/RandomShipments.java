package io.yardmaster.query.view;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of {@code shipments}, with few distinct values, some NULL and rising times. */
final class RandomShipments {

  static final int GRAMS = 4;
  static final int CELSIUS = 6;
  static final int SEEN = 7;

  private static final int TABLET_COUNT = 3;

  final ViewFixture views = new ViewFixture(this::listTablets);
  private final RandomGenerator random;
  private final boolean isNullable;
  private final List<@Nullable Object[]> rows = new ArrayList<>();
  private LocalDateTime now = LocalDateTime.parse("2026-03-01T22:00:00");
  private long nextId;

  RandomShipments(RandomGenerator random, boolean isNullable) {
    this.random = random;
    this.isNullable = isNullable;
  }

  LocalDateTime getNow() {
    return now;
  }

  /** Returns the rows from the oldest to the newest. */
  List<@Nullable Object[]> getRows() {
    return List.copyOf(rows);
  }

  /** Returns new rows, which are on average two seconds apart. */
  List<@Nullable Object[]> generateRows(int rowCount) {
    List<@Nullable Object[]> newRows = new ArrayList<>();
    while (newRows.size() < rowCount) {
      now = now.plus(random.nextInt(4_000_000), ChronoUnit.MICROS);
      @Nullable Object[] row = {
        nextId++,
        random.nextLong(4),
        random.nextLong(30),
        "s" + random.nextInt(3),
        random.nextLong(-100, 1000),
        BigDecimal.valueOf(random.nextLong(-500, 500), random.nextInt(200) == 0 ? -22 : 2),
        random.nextInt(-200, 200) / 4.0,
        random.nextBoolean() ? now : now.truncatedTo(ChronoUnit.MINUTES)
      };
      for (int column = 1; column < row.length; column++) {
        row[column] = isNullable && random.nextInt(12) == 0 ? null : row[column];
      }
      newRows.add(row);
    }
    return newRows;
  }

  void applyChange(List<@Nullable Object[]> removedRows, List<@Nullable Object[]> addedRows) {
    removedRows.forEach(rows::remove);
    rows.addAll(addedRows);
    views.applyChange(createBatch(removedRows), createBatch(addedRows));
  }

  /** Appends, duplicates, updates or deletes the oldest, the newest or random rows. */
  void applyRandomChange() {
    List<@Nullable Object[]> candidates =
        new ArrayList<>(random.nextBoolean() ? rows : rows.reversed());
    if (random.nextBoolean()) {
      Collections.shuffle(candidates, random);
    }
    int rowCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 1200 : 12);
    List<@Nullable Object[]> selected = candidates.subList(0, Math.min(rows.size(), rowCount));
    switch (random.nextInt(6)) {
      case 0, 1 -> applyChange(List.of(), generateRows(rowCount));
      case 2 -> applyChange(List.of(), selected);
      case 3 -> applyChange(selected, updateRows(selected));
      default -> applyChange(selected, List.of());
    }
  }

  /** Changes one column and the id, so that the id still determines the row. */
  private List<@Nullable Object[]> updateRows(List<@Nullable Object[]> oldRows) {
    List<@Nullable Object[]> newRows = generateRows(oldRows.size());
    int changedColumn = random.nextInt(1, SEEN + 1);
    for (int index = 0; index < oldRows.size(); index++) {
      for (int column = 1; column <= SEEN; column++) {
        if (column != changedColumn) {
          newRows.get(index)[column] = oldRows.get(index)[column];
        }
      }
    }
    return newRows;
  }

  private List<Iterable<Batch>> listTablets() {
    Batch allRows = createBatch(rows);
    return IntStream.range(0, TABLET_COUNT)
        .<Iterable<Batch>>mapToObj(
            tablet -> List.of(allRows.retainRows(row -> row % TABLET_COUNT == tablet)))
        .toList();
  }

  private static Batch createBatch(List<@Nullable Object[]> rows) {
    BatchBuilder batch = new BatchBuilder(ShipmentCatalog.SHIPMENT_COLUMNS.values().asList());
    rows.forEach(batch::appendValues);
    return batch.build();
  }
}
