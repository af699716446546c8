package io.yardmaster.master.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.master.warmup.StubEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MasterContextTest {
  @Test
  void listsOnlyAlertsWhoseSubjectExists() {
    try (ThreadEventLoop loop = new ThreadEventLoop("test")) {
      MasterContext masterContext = new MasterContext(StubEnvironment.create(loop), 1, () -> {});

      CompletableFuture<List<String>> alerts =
          CompletableFuture.supplyAsync(
              () -> {
                masterContext.raiseAlert(
                    "node", image -> image.nodes().containsKey(7L), "About a dropped node");
                masterContext.raiseAlert("cluster", _ -> true, "About the cluster");
                return masterContext.getAlerts();
              },
              loop);

      assertThat(alerts.join()).containsExactly("About the cluster");
    }
  }
}
