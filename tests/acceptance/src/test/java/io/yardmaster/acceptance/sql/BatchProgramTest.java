package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.ClientProcess.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs programs that it installs from conda-forge. Skipped without micromamba. */
@Tag("long")
class BatchProgramTest {
  private static final Path TOOLS_DIRECTORY =
      Path.of(
          System.getenv()
              .getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache"),
          "yardmaster");
  private static final String SPARK_CONNECTOR = "spark-doris-connector-spark-3.5:25.1.0";

  private final TestDatabase database = TestDatabase.create();
  private final CoordinatorClient client = TestCluster.getShared().getClient(0);
  private final String url =
      "mysql+pymysql://root@%s/%s".formatted(client.mysqlAddress(), database.name());
  @TempDir private Path directory;

  @Test
  void pandasStoresAFrameAtDefaultOptions() throws Exception {
    runScript("pandas", List.of("pandas=3", "sqlalchemy=2", "pymysql"), url);
  }

  @Test
  void supersetUploadsAFileAndDrawsCharts() throws Exception {
    // Superset 4.1 declares no upper bounds for these three, and fails with later versions.
    runScript(
        "superset",
        List.of("superset=4.1", "pymysql", "flask-limiter<3.13", "marshmallow<4", "setuptools<81"),
        url);
  }

  @Test
  void driverOfDbtWritesAndReads() throws Exception {
    runScript(
        "mysql_connector",
        List.of("mysql-connector-python"),
        client.mysqlAddress(),
        database.name());
  }

  @Test
  void sparkWritesAndIsToldToReadThroughJdbc() throws Exception {
    Path jar = TOOLS_DIRECTORY.resolve(SPARK_CONNECTOR.replace(':', '-') + ".jar");
    if (!Files.exists(jar)) {
      runProgram(
          directory,
          "mvn",
          "--batch-mode",
          "dependency:copy",
          "-Dartifact=org.apache.doris:" + SPARK_CONNECTOR,
          "-DoutputDirectory=" + TOOLS_DIRECTORY);
    }
    String table = database.name() + ".scans";
    client.executeSql(
        "CREATE TABLE "
            + table
            + " (id BIGINT, note STRING, weight DECIMAL(12, 2), late BOOLEAN, seen DATETIME)");

    String output =
        runScript(
            "spark",
            List.of("pyspark=3.5", "python=3.11", "openjdk=17"),
            jar
                + ","
                + Class.forName("com.mysql.cj.jdbc.Driver")
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .getPath(),
            client.httpAddress(),
            String.valueOf(TestDatabase.getAddress(0).getPort()),
            database.name());

    assertThat(
            client.executeSql(
                "SELECT count(*) total, count_if(note = concat('note ', id) AND weight * 4 = id AND late = (id % 2 = 0) AND unix_timestamp(seen) = 1800000000 + id) correct FROM "
                    + table))
        .containsExactly(Map.of("total", "1001000", "correct", "1001000"));
    assertThat(output).contains("The read failed", "read through JDBC");
  }

  @CanIgnoreReturnValue
  private String runScript(String name, List<String> packages, String... arguments)
      throws Exception {
    Path environment = TOOLS_DIRECTORY.resolve(name);
    Path python = environment.resolve("bin/python");
    if (!Files.exists(python)) {
      assumeTrue(ProgramResult.runProgram("", List.of("which", "micromamba")).exitCode() == 0);
      List<String> installation =
          new ArrayList<>(
              List.of(
                  "micromamba",
                  "create",
                  "--yes",
                  "--override-channels",
                  "--channel=conda-forge",
                  "--prefix=" + environment));
      installation.addAll(packages);
      ProgramResult.runProgram("", installation).requireSuccess();
    }
    String script = Path.of("src/test/clients", name + "_client.py").toAbsolutePath().toString();
    String output =
        runProgram(
            directory, Lists.asList(python.toString(), script, arguments).toArray(String[]::new));
    System.out.println(output);
    return output;
  }
}
