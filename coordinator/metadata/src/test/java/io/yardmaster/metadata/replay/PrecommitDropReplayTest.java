package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.proto.Command;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** DDL that would remove the rows of a pre-committed load. */
class PrecommitDropReplayTest extends ReplayTestBase {
  enum Drop {
    PARTITION,
    TABLE,
    DATABASE,
    REPLACED_TABLE
  }

  private long txnId;

  @Override
  int getInitialFeatureLevel() {
    return FeatureLevel.LOWEST;
  }

  @BeforeEach
  void precommitLoad() {
    txnId = commit(newCommit("day-1", 1, 2).setPrecommitTimeoutMillis(1_000)).getTxnId();
  }

  @ParameterizedTest
  @EnumSource
  void refusesDropUntilSecondPhase(Drop drop) {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    Command.Builder command = createCommand(drop, /* force= */ false);

    assertThat(execute(command).getErrorMessage()).contains("label=day-1 is pre-committed");

    commitPrecommitted(txnId);
    assertThat(execute(command).getErrorCode()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTITION", "TABLE", "DATABASE"})
  void acceptsForcedDrop(Drop drop) {
    raiseFeatureLevel(FeatureLevel.HIGHEST);

    assertThat(execute(createCommand(drop, /* force= */ true)).getErrorCode()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void acceptsDropAtLowestFeatureLevel(Drop drop) {
    assertThat(execute(createCommand(drop, /* force= */ false)).getErrorCode()).isEmpty();
  }

  @Test
  void acceptsDropOfOtherPartition() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    Command.Builder command = createCommand(Drop.PARTITION, /* force= */ false);
    command.getDropPartitionsBuilder().setNames(0, "p20");

    assertThat(execute(command).getErrorCode()).isEmpty();
  }

  private Command.Builder createCommand(Drop drop, boolean force) {
    Command.Builder command = Command.newBuilder();
    switch (drop) {
      case PARTITION ->
          command.getDropPartitionsBuilder().setTableId(tableId).addNames("p10").setForce(force);
      case TABLE -> command.getDropTableBuilder().setTableId(tableId).setForce(force);
      case DATABASE -> command.getDropDatabaseBuilder().setName("freight").setForce(force);
      case REPLACED_TABLE ->
          command
              .getSwapTablesBuilder()
              .setTableId(tableId)
              .setOtherTableId(createTable("copy").getObjectId())
              .setDropTable(true);
    }
    return command;
  }
}
