package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class LevelTwoQuarantineTest {
  @Test
  @ExpectedToFail(
      value = "CORE-13: below level 3, a new master does not know the cause of a quarantine",
      withExceptions = AssertionError.class)
  void readsRestoredDiskOfReplicaThatEarlierMasterQuarantined() {
    assertThatCode(() -> assertRestoredDiskIsRead(/* restartsCoordinators= */ true))
        .doesNotThrowAnyException();
  }

  @Test
  void readsRestoredDiskOfReplicaThatSameMasterQuarantined() {
    assertRestoredDiskIsRead(/* restartsCoordinators= */ false);
  }

  private static void assertRestoredDiskIsRead(boolean restartsCoordinators) {
    PersistentFaultTest cases =
        new PersistentFaultTest() {
          @Override
          Settings createSettings() {
            return super.createSettings().with(MasterSettings.BOOTSTRAP_FEATURE_LEVEL, "2");
          }
        };

    cases.readsRestoredDiskOfQuarantinedReplica(restartsCoordinators);
  }
}
