package io.yardmaster.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class DynamicPartitioningTest {
  private static final Instant NOW = Instant.parse("2027-01-08T20:00:00Z");

  @Test
  void coversWindowInItsTimeZone() {
    DynamicPartitioning rule =
        parseRule(
            "time_unit=day,end=1,start=-5,create_history_partition=true,history_partition_num=1,time_zone=Asia/Shanghai");

    List<PartitionDefinition> partitions = rule.listRequiredPartitions(NOW);

    assertThat(partitions)
        .extracting(PartitionDefinition::getName)
        .containsExactly("p20270108", "p20270109", "p20270110");
    assertThat(getLowerBound(partitions.getFirst())).isEqualTo(LocalDate.of(2027, 1, 8));
  }

  @Test
  void startsWeeksAndMonthsOnConfiguredDay() {
    assertThat(
            getLowerBound(
                parseRule("time_unit=WEEK,end=0,start_day_of_week=6")
                    .listRequiredPartitions(NOW)
                    .getFirst()))
        .isEqualTo(LocalDate.of(2027, 1, 2));
    assertThat(
            getLowerBound(
                parseRule("time_unit=MONTH,end=0,start_day_of_month=9")
                    .listRequiredPartitions(NOW)
                    .getFirst()))
        .isEqualTo(LocalDate.of(2026, 12, 9));
  }

  @Test
  void dropsOnlyPartitionsThatEndBeforeWindow() {
    DynamicPartitioning rule = parseRule("time_unit=DAY,end=2,start=-1");
    PartitionIndex index = PartitionIndex.EMPTY;
    for (PartitionDefinition partition : rule.listRequiredPartitions(NOW)) {
      index = index.plus(new PartitionIndex.Entry(index.size(), partition));
    }

    List<Command> commands =
        rule.planCommands(
            new Table(1, 2, "events", TableDefinition.getDefaultInstance(), index),
            MetadataImage.EMPTY,
            NOW.plus(Duration.ofDays(2)));

    assertThat(commands.getFirst().getAddPartitions().getPartitionsList())
        .extracting(PartitionDefinition::getName)
        .containsExactly("p20270111", "p20270112");
    assertThat(commands.getLast().getDropPartitions().getNamesList()).containsExactly("p20270108");
  }

  @Test
  void keepsPartitionsThatOverlapReservedPeriod() {
    PartitionIndex index = PartitionIndex.EMPTY;
    for (PartitionDefinition partition :
        parseRule("time_unit=DAY,end=5").listRequiredPartitions(NOW)) {
      index = index.plus(new PartitionIndex.Entry(index.size(), partition));
    }
    DynamicPartitioning rule =
        parseRule(
            "time_unit=DAY,end=0,start=-1,reserved_history_periods=[2027-01-09,2027-01-10], [2027-01-12 08:00:00, 2027-01-12 09:00:00]");

    assertThat(
            rule.listExpiredPartitions(
                new Table(1, 2, "events", TableDefinition.getDefaultInstance(), index),
                NOW.plus(Duration.ofDays(30))))
        .extracting(PartitionIndex.Entry::name)
        .containsExactly("p20270108", "p20270111", "p20270113");
    for (String invalid :
        List.of(
            "[2027-01-09,2027-01-08]", "[2027-01-09,2027-01-10] x", "[2027-01-09,2027-02-30]")) {
      assertThatThrownBy(() -> parseRule("time_unit=DAY,end=1,reserved_history_periods=" + invalid))
          .hasMessageContaining("expected periods such as");
    }
  }

  @Test
  void fillsGapsAroundPartitionsOfShorterUnit() {
    List<PartitionDefinition> days = parseRule("time_unit=DAY,end=2").listRequiredPartitions(NOW);

    List<PartitionDefinition> months =
        parseRule("time_unit=MONTH,end=1").listInitialPartitions(days, NOW);

    assertThat(months)
        .extracting(partition -> partition.getName() + " " + getLowerBound(partition))
        .containsExactly("p202701 2027-01-01", "p202701_2 2027-01-11", "p202702 2027-02-01");
    assertThat(months.getFirst().getUpperBound()).isEqualTo(days.getFirst().getLowerBound());
  }

  @Test
  void keepsItsWindowUntilThePeriodEndsAlsoAroundClockChanges() {
    for (String zone : List.of("Europe/Dublin", "America/Havana", "Australia/Lord_Howe")) {
      DynamicPartitioning rule = parseRule("time_unit=DAY,end=1,time_zone=" + zone);
      for (int hour = 0; hour < 366 * 24; hour++) {
        Instant now = NOW.plusSeconds(3_600L * hour);

        Instant end = rule.getPeriodEnd(now);

        assertThat(end).isAfter(now);
        assertThat(rule.listRequiredPartitions(end.minusMillis(1)))
            .isEqualTo(rule.listRequiredPartitions(now));
      }
    }
    assertThat(parseRule("time_unit=DAY,end=1,time_zone=Asia/Shanghai").getPeriodEnd(NOW))
        .isEqualTo("2027-01-09T16:00:00Z");
  }

  @Test
  void namesInvalidProperty() {
    assertThatThrownBy(() -> parseRule("time_unit=DAY"))
        .hasMessageContaining("Missing property 'dynamic_partition.end'");
    assertThatThrownBy(() -> parseRule("time_unit=DAY,end=1,start=3"))
        .hasMessageContaining("'dynamic_partition.start' = '3'");
    assertThatThrownBy(() -> parseRule("time_unit=DAY,end=1,reserved_history_periods=[a]"))
        .hasMessageContaining("expected periods such as");
  }

  private static LocalDate getLowerBound(PartitionDefinition partition) {
    return LocalDate.ofEpochDay(partition.getLowerBound().getValues(0).getIntegerValue());
  }

  private static DynamicPartitioning parseRule(String properties) {
    TableDefinition.Builder table =
        TableDefinition.newBuilder()
            .addColumns(
                ColumnDefinition.newBuilder()
                    .setColumn(
                        Column.newBuilder().setType(DataType.newBuilder().setKind(TypeKind.DATE))))
            .setPartitioning(
                Partitioning.newBuilder().setKind(Partitioning.Kind.RANGE).addColumnIds(0));
    Splitter.onPattern(",(?=[a-z])")
        .withKeyValueSeparator('=')
        .split("prefix=p," + properties)
        .forEach((name, value) -> table.putProperties("dynamic_partition." + name, value));
    return DynamicPartitioning.parse(table.build(), ZoneOffset.UTC).orElseThrow();
  }
}
