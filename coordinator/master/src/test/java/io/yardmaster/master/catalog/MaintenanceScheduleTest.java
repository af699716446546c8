package io.yardmaster.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.master.scale.SyntheticJournal;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.JournalRecord;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MaintenanceScheduleTest {
  private static final Instant NOW = Instant.parse("2026-03-01T12:00:00Z");
  private static final Instant DUE_TIME = Instant.parse("2026-03-02T00:00:00Z");

  private final MetadataStateMachine stateMachine = new MetadataStateMachine(new MemoryStore());
  private final SyntheticJournal journal = new SyntheticJournal(stateMachine);
  private final MaintenanceSchedule schedule = new MaintenanceSchedule();
  private long tableId;

  @BeforeEach
  void postponeNewTable() {
    journal.createNodesAndDatabase(3);
    journal.createTable(1, 1, /* nodeCount= */ 3, 1);
    tableId = findDueTableId(NOW);
    schedule.postponeTable(tableId, DUE_TIME);
  }

  @Test
  void ignoresLoadsAndOtherTablesUntilTheDueTime() {
    MetadataImage image = stateMachine.getImage();
    journal.applyLoad(image.partitions().firstEntry().getValue(), "label");
    journal.createTable(1, 1, /* nodeCount= */ 3, 1);

    assertThat(findDueTableId(DUE_TIME.minusMillis(1))).isGreaterThan(tableId);
    assertThat(findDueTableId(DUE_TIME)).isEqualTo(tableId);
  }

  @Test
  void makesTableDueWhenTheClockIsSetBack() {
    assertThat(findDueTableId(NOW.minusSeconds(1))).isNull();
    assertThat(findDueTableId(NOW.minusSeconds(3_600))).isEqualTo(tableId);
  }

  @Test
  void makesTableDueWhenTheFeatureLevelRises() {
    journal.applyRecord(JournalRecord.newBuilder().setRaiseFeatureLevel(FeatureLevel.HIGHEST));

    assertThat(findDueTableId(NOW)).isEqualTo(tableId);
  }

  private Long findDueTableId(Instant now) {
    schedule.advanceTo(stateMachine.getImage(), now);
    return schedule.findDueTableId(Long.MIN_VALUE);
  }
}
