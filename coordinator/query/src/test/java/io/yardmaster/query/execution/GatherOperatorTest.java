package io.yardmaster.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.query.testing.ManualEventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class GatherOperatorTest {
  @Test
  void restartsAStageThatFailsWhileOpening() {
    AtomicInteger openCount = new AtomicInteger();
    Supplier<Operator> stageOpener =
        () -> {
          if (openCount.incrementAndGet() == 1) {
            throw new YardmasterException(ErrorCode.UNAVAILABLE, "A node failed during the scan");
          }
          return new ValuesOperator(List.of(), Collections.emptyIterator());
        };

    Admission admission =
        new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), new ManualEventLoop());
    RetryPolicy retryPolicy =
        new RetryPolicy(
            new RequestControl(admission, "analyst", Duration.ofMinutes(1)),
            admission.getMemory(MemoryShare.QUERIES));

    try (GatherOperator gather = new GatherOperator(List.of(), stageOpener, retryPolicy)) {
      assertThat(gather.readBatch()).isNull();
    }

    assertThat(openCount).hasValue(2);
  }
}
