package io.yardmaster.query.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.KeyModel;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A maintained sum is the exact sum of the current rows, rounded once. */
class FloatSumTest {
  private final ShipmentCatalog catalog = new ShipmentCatalog(KeyModel.UNIQUE, true);
  private final SplittableRandom random = new SplittableRandom(1);
  private final RandomShipments shipments = new RandomShipments(random, true);

  @Test
  void returnsEachSingleValueUnchanged() {
    for (int exponent = Double.MIN_EXPONENT - 52; exponent <= Double.MAX_EXPONENT; exponent++) {
      double power = Math.scalb(1.0, exponent);
      for (double value : new double[] {power, -Math.nextUp(power), Math.nextDown(power)}) {
        shipments.applyChange(shipments.getRows(), createRows(value));

        assertSum(value);
      }
    }
    assertThat(shipments.views.getScanCount()).isEqualTo(2);
  }

  @Test
  void roundsTheExactSumOfRandomValues() {
    for (int step = 0; step < 300; step++) {
      int maxExponent = random.nextInt(-1074, 1000);
      double[] values =
          DoubleStream.generate(
                  () -> Math.scalb(random.nextDouble(-1, 1), maxExponent - random.nextInt(90)))
              .limit(20)
              .toArray();
      shipments.applyChange(shipments.getRows(), createRows(values));

      assertSum(
          Arrays.stream(values)
              .mapToObj(BigDecimal::new)
              .reduce(BigDecimal.ZERO, BigDecimal::add)
              .doubleValue());
    }
  }

  @Test
  void forgetsRemovedHugeAndNonFiniteValues() {
    shipments.applyChange(List.of(), createRows(0.1));
    assertSum(0.1);

    assertTemporarySum(1e300, 1e300);
    assertTemporarySum(Double.POSITIVE_INFINITY, Double.MAX_VALUE, Double.MAX_VALUE);
    assertTemporarySum(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    assertTemporarySum(Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY, 1e308);
    assertTemporarySum(Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
    assertTemporarySum(Double.NaN, Double.NaN);

    assertThat(shipments.views.getScanCount()).isEqualTo(2);
  }

  @Test
  void returnsNullOnceNoValueIsLeft() {
    shipments.applyChange(List.of(), createRows(-0.0));
    assertSum(0.0);
    List<@Nullable Object[]> rowsWithNull = shipments.generateRows(1);
    rowsWithNull.getFirst()[RandomShipments.CELSIUS] = null;

    shipments.applyChange(shipments.getRows(), rowsWithNull);

    assertSum(null);
  }

  @Test
  void returnsTheMedianOfAScanIfTheFirstZeroIsNegative() {
    shipments.applyChange(List.of(), createRows(-0.0, 0.0, 0.0, 0.0, 0.0));
    LogicalPlan plan = catalog.planQuery("SELECT MEDIAN(celsius) FROM shipments");

    assertThat(shipments.views.runThroughViews(catalog.distributePlan(plan), 0))
        .isEqualTo(shipments.views.computeExpectedRows(plan));
  }

  private void assertTemporarySum(double expected, double... addedValues) {
    List<@Nullable Object[]> rows = createRows(addedValues);
    shipments.applyChange(List.of(), rows);
    assertSum(expected);
    shipments.applyChange(rows, List.of());
    assertSum(0.1);
  }

  private void assertSum(@Nullable Double expected) {
    assertThat(
            shipments.views.runThroughViews(
                catalog.distributePlan(catalog.planQuery("SELECT SUM(celsius) FROM shipments")), 0))
        .containsExactly("[" + expected + "]");
  }

  private List<@Nullable Object[]> createRows(double... values) {
    List<@Nullable Object[]> rows = shipments.generateRows(values.length);
    for (int index = 0; index < values.length; index++) {
      rows.get(index)[RandomShipments.CELSIUS] = values[index];
    }
    return rows;
  }
}
