package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.Settings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.TransactionState;
import org.junit.jupiter.api.Test;

/** The limit has room for two staged pre-commits. */
class PrecommitLimitTest extends ScriptedFixture {
  @Override
  Settings createSettings() {
    return super.createSettings().with(MasterSettings.MAX_PRECOMMITTED_ROWSETS_PER_NODE, "20");
  }

  @Test
  void refusesOnlyPrecommitsUntilOneEnds() {
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    assertPrecommitSucceeds();

    assertPrecommitIsRefused();
    assertLoadBecomesVisible();
    restartCoordinators();
    assertPrecommitIsRefused();

    getResult(getServices().context().master().commitPrecommitted(txnId, STEP));
    assertPrecommitSucceeds();
  }

  private void assertPrecommitSucceeds() {
    assertThat(loadRow(/* twoPhase= */ true).state()).isEqualTo(TransactionState.PRECOMMITTED);
  }

  private void assertPrecommitIsRefused() {
    assertThatThrownBy(() -> loadRow(/* twoPhase= */ true))
        .hasMessageContaining("max_precommitted_rowsets_per_node=20");
  }
}
