package io.yardmaster.master.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.master.warmup.StubEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TermTest {
  @Test
  void listsOnlyAlertsWhoseSubjectExists() {
    try (ThreadEventLoop loop = new ThreadEventLoop("test")) {
      Term term = new Term(StubEnvironment.create(loop), 1, () -> {});

      CompletableFuture<List<String>> alerts =
          CompletableFuture.supplyAsync(
              () -> {
                term.raiseAlert(
                    "node", image -> image.nodes().containsKey(7L), "About a dropped node");
                term.raiseAlert("cluster", _ -> true, "About the cluster");
                return term.getAlerts();
              },
              loop);

      assertThat(alerts.join()).containsExactly("About the cluster");
    }
  }
}
