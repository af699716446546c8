package io.yardmaster.adoption;

import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cases of {@link RecoveredStateTest} whose state a manifest of version 1 omits. */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VersionOneRecoveredStateTest {
  private final RecoveredStateTest cases = new RecoveredStateTest();

  @BeforeAll
  void recoverCluster() throws IOException {
    cases.exportAndRecoverCluster(/* isCutOverFinal= */ false);
  }

  @AfterAll
  void stopProcesses() throws IOException {
    cases.stopProcesses();
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-7: a manifest below version 3 does not mark the labels of truncated rows",
      withExceptions = AssertionError.class)
  void retryLearnsThatItsRowsWereTruncated() {
    cases.assertRetryReportsTruncation();
  }

  @Test
  @ExpectedToFail(
      value =
          "OPERATOR-9, OPERATOR-16: a manifest below version 3 lists temporary partitions as dropped",
      withExceptions = AssertionError.class)
  void temporaryPartitionKeepsItsLoadsAndCanBeInstalled() {
    cases.assertTemporaryPartitionKeepsItsLoads();
  }

  @Test
  @ExpectedToFail(
      value =
          "OPERATOR-28: a manifest below version 3 assigns a label only to its table's successor",
      withExceptions = AssertionError.class)
  void replacedTableRegainsItsLabelsWhenItsSuccessorIsDropped() {
    cases.assertReplacedTableRegainsItsLabels();
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-29: a manifest of version 1 omits the former names of columns",
      withExceptions = AssertionError.class)
  void loadStillReadsTheFormerNameOfAColumn() {
    cases.assertLoadReadsFormerColumnName();
  }
}
