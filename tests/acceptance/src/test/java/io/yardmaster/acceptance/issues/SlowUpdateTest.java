package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An UPDATE that takes longer than the master holds loads back. */
@Tag("long")
class SlowUpdateTest {
  /** It hashes 2 GB in partition old, and hardly anything in partition today. */
  private static final String SLOW_UPDATE =
      "UPDATE scans SET status = status + 1 WHERE md5(repeat('x', cost)) != ''";

  static IssueDatabase createScans() {
    return IssueDatabase.create(
        "CREATE TABLE scans (k BIGINT, status INT, cost INT) UNIQUE KEY(k) PARTITION BY RANGE(k) (PARTITION old VALUES LESS THAN (10000), PARTITION today VALUES LESS THAN (20000))"
            + ONE_BUCKET,
        "INSERT INTO scans SELECT number, 0, 500000 + number FROM numbers('number' = '4000')",
        "INSERT INTO scans VALUES (10000, 0, 1)");
  }

  /** Disables the result cache, which would make the third attempt take only milliseconds. */
  private static List<String> trySlowUpdate(IssueDatabase database) {
    return database.trySql("SET enable_result_cache = false", SLOW_UPDATE);
  }

  /** Runs {@link #SLOW_UPDATE} beside loads of {@code key}, which its condition does not select. */
  static List<String> updateBesideLoads(IssueDatabase database, int key) {
    try (var _ =
        new RepeatedRequests(
            1, Duration.ofMillis(200), () -> database.sendLoad("scans", key + ",0,\\N"))) {
      return trySlowUpdate(database);
    }
  }

  @Test
  void commitsBesideLoadsOfOtherKeys() {
    IssueDatabase database = createScans();

    assertThat(updateBesideLoads(database, 10_001)).isEmpty();
    assertThat(database.executeSql("SELECT count(*), sum(status) FROM scans"))
        .containsExactly("4002|4001");
  }

  @Test
  void conflictsWithLoadsThatChangeItsRows() {
    IssueDatabase database = createScans();
    database.executeSql(
        "INSERT INTO scans SELECT 10001 + number, 0, 1 FROM numbers('number' = '5000')");
    AtomicInteger loadCount = new AtomicInteger();
    List<String> errors;

    try (var _ =
        new RepeatedRequests(
            1,
            Duration.ofMillis(200),
            () ->
                database.loadRows(
                    "scans", "%d,100,1".formatted(10_000 + loadCount.incrementAndGet())))) {
      errors = trySlowUpdate(database);
    }

    assertThat(database.executeSql("SELECT count(*) FROM scans WHERE status >= 100"))
        .containsExactly(loadCount.toString());
    assertThat(errors)
        .as("loadCount=%s", loadCount)
        .singleElement()
        .asString()
        .startsWith("ERROR 1213");
    assertThat(database.executeSql("SELECT sum(status) FROM scans WHERE k < 10000"))
        .containsExactly("0");
  }
}
