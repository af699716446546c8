package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.production.data.PlannedLoad;

/** A load that may have taken effect, and its change to one template's answers. */
record SummarizedLoad(PlannedLoad load, LoadOutcome outcome, Summary summary) {
  /** Returns a number that is equal for loads that became visible in one transaction. */
  long getTransactionKey() {
    return outcome.transactionIds().size() == 1
        ? outcome.transactionIds().iterator().next()
        : -load.revision();
  }
}
