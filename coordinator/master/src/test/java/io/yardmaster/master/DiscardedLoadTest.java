package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.TypeKind;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The master refuses what would silently discard an acknowledged load. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class DiscardedLoadTest extends ActiveMasterTestBase {
  @Parameter int featureLevel;

  @Override
  int getInitialFeatureLevel() {
    return featureLevel;
  }

  @Test
  void refusesSwapAfterLoadThatFollowsCopy() {
    executeCommit(createCommit());
    executeCommit(createCopy());
    executeCommit(createCommit());

    assertThat(swapTables(liveId, stagingId).getErrorMessage()).contains("would be lost");
  }

  @Test
  void refusesSwapBehindLoadInFlight() {
    executeCommit(createCopy());
    var _ = sendCommit(createCommit());

    assertThat(swapTables(liveId, stagingId).getErrorMessage()).contains("would be lost");
  }

  @Test
  void refusesSwapAfterLoadDuringCopy() {
    assumeTrue(featureLevel == 4, "Level 3 does not journal when a load began");
    Commit.Builder copy = createCopy();
    executeCommit(createCommit());
    executeCommit(copy);

    assertThat(swapTables(liveId, stagingId).getErrorMessage()).contains("would be lost");
  }

  @Test
  void refusesSwapUntilCopyIsVisible() {
    executeCommit(createCommit());
    var _ = sendCommit(createCopy());

    assertThat(swapTables(liveId, stagingId).getErrorMessage()).startsWith("Nothing was replaced");
    assertThat(swapTables(liveId, stagingId).getErrorMessage()).isEmpty();
  }

  @Test
  void acceptsSwapAndItsReversalWithoutLaterLoad() {
    executeCommit(createCommit());
    executeCommit(createCopy());

    assertThat(swapTables(liveId, stagingId).getErrorMessage()).isEmpty();
    assumeTrue(featureLevel == 4, "Level 3 cannot tell whether a load preceded the swap");
    assertThat(swapTables(stagingId, liveId).getErrorMessage()).isEmpty();
  }

  @Test
  void refusesFirstLoadIntoPartitionThatIsAboutToExpire() {
    executeCommand(
        Command.newBuilder().setDropTable(Command.DropTable.newBuilder().setTableId(liveId)));
    Command.Builder creation = defineTable("live");
    TableDefinition.Builder table = creation.getCreateTableBuilder().getDefinitionBuilder();
    table.addColumnsBuilder().getColumnBuilder().getTypeBuilder().setKind(TypeKind.DATE);
    table.getPartitioningBuilder().setKind(Partitioning.Kind.RANGE).addColumnIds(0);
    Map.of("time_unit", "DAY", "start", "-1", "end", "0", "prefix", "day")
        .forEach((name, value) -> table.putProperties("dynamic_partition." + name, value));
    creation
        .getCreateTableBuilder()
        .getPartitionsBuilder(0)
        .getUpperBoundBuilder()
        .addValuesBuilder()
        .setIntegerValue(-10);
    executeCommand(creation);

    assertThat(executeCommit(createCommit()).getAbortReason())
        .contains("dynamic_partition.reserved_history_periods");
  }

  private Commit.Builder createCopy() {
    Commit.Builder commit = createCommit().setTableId(stagingId);
    commit.getLabelsBuilder(0).setTableName("staging");
    commit
        .getPartitionsBuilder(0)
        .setPartitionId(
            masterContext.getImage().catalog().getTable(stagingId).getPartition("p").id());
    return commit;
  }

  private Outcome swapTables(long tableId, long otherTableId) {
    return executeCommand(
        Command.newBuilder()
            .setSwapTables(
                Command.SwapTables.newBuilder().setTableId(tableId).setOtherTableId(otherTableId)));
  }
}
