package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** At feature level 3, loads that would be logged keep the format of that level. */
class PrecommitUpgradeTest extends ScriptedFixture {

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(MasterSettings.BOOTSTRAP_FEATURE_LEVEL, "3")
        .with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "32MiB");
  }

  @Test
  void stagedPrecommitCommitsBesideLoggedOneAfterTheLevelIsRaised() {
    long stagedId = loadRow(/* twoPhase= */ true).txnId();
    getResult(
        getServices()
            .context()
            .master()
            .executeAdminRequest(AdminRequest.newBuilder().setFeatureLevel(4).build()));
    long loggedId = loadRow(/* twoPhase= */ true).txnId();
    assertThat(cluster.getCommittedImage().cluster().getPrecommitRedoLogsList())
        .extracting(PrecommitRedoLog::getIsShared)
        .containsExactly(false, true);
    restartCoordinators();

    for (long txnId : List.of(loggedId, stagedId)) {
      TransactionStatus status = getServices().context().metadata().getTransaction(txnId);
      assertThat(
              getResult(new TwoPhaseCommit(getServices().loads()).commitTransaction(status))
                  .state())
          .isEqualTo(TransactionState.VISIBLE);
    }

    assertThat(countVisibleRows()).containsExactly(3, 3, 3);
  }
}
