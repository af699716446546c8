package io.yardmaster.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the nested classes, which no other runner selects, in a shard's JVM. */
class JobTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  static class Mixed {
    @Test
    void passes() {}

    @Test
    void fails() {
      throw new IllegalStateException("expected failure");
    }

    @Test
    @Disabled
    void isDisabled() {}

    @Test
    @Tag("long")
    void isLong() {}
  }

  static class FailingSetup {
    @BeforeAll
    static void failSetup() {
      throw new IllegalStateException("expected setup failure");
    }

    @Test
    void isNotReached() {}
  }

  static class Exiting {
    @Test
    void exits() {
      System.exit(0);
    }
  }

  static class Blocking {
    @Test
    void blocks() throws InterruptedException {
      Thread.currentThread().join();
    }
  }

  @Test
  void countsOutcomesAndReportsStackTraces() throws Exception {
    Job.Result result = runShard(TIMEOUT, "", Mixed.class, FailingSetup.class);

    assertThat(result.classes())
        .extracting(ClassResult::passed, ClassResult::failed, ClassResult::skipped)
        .containsExactly(tuple(1L, 1L, 1L), tuple(0L, 1L, 1L));
    assertThat(result.failureCount()).isEqualTo(2);
    assertThat(result.failureReport())
        .contains("expected failure", "Mixed.fails(JobTest.java", "expected setup failure");
  }

  @Test
  void includesLongTestsOnRequest() throws Exception {
    Job.Result result = runShard(TIMEOUT, ShardMain.LONG_SUFFIX, Mixed.class);

    assertThat(result.classes()).extracting(ClassResult::passed).containsExactly(2L);
  }

  @Test
  void failsIfJvmExitsBeforeLastClass() throws Exception {
    Job.Result result = runShard(TIMEOUT, "", Exiting.class, Mixed.class);

    assertThat(result.failureCount()).isEqualTo(1);
    assertThat(result.failureReport()).contains("exitCode=0", "Exiting", "Mixed");
  }

  @Test
  void failsAtTimeout() throws Exception {
    Job.Result result = runShard(Duration.ofSeconds(2), "", Blocking.class);

    assertThat(result.failureCount()).isEqualTo(1);
    assertThat(result.failureReport()).contains("timeout=PT2S", "Blocking");
  }

  @Test
  void failsIfCommandWithoutClassesFails() throws Exception {
    Job job =
        new Job(List.of("sh", "-c", "echo violation; exit 3"), directory, directory, List.of());

    Job.Result result = job.runProcess(TIMEOUT);

    assertThat(result.failureCount()).isEqualTo(1);
    assertThat(result.failureReport()).contains("exitCode=3", "violation");
  }

  private Job.Result runShard(Duration timeout, String suffix, Class<?>... classes)
      throws Exception {
    List<String> names = Arrays.stream(classes).map(Class::getName).toList();
    List<String> command =
        new ArrayList<>(
            List.of(
                Job.getJdkProgram("java"),
                "--class-path=" + System.getProperty("java.class.path"),
                ShardMain.class.getName(),
                directory.toString()));
    names.forEach(name -> command.add(name + suffix));
    return new Job(command, directory, directory, names).runProcess(timeout);
  }
}
