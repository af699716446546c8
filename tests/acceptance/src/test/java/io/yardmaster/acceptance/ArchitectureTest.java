package io.yardmaster.acceptance;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency rules of docs/architecture.md. Maven alone would allow every transitive use. */
class ArchitectureTest {
  private static final List<String> FROZEN_MODULES = List.of("protocol", "engine", "storage-node");
  private static final List<String> MODULES =
      List.of(
          "protocol",
          "engine",
          "storage-node",
          "common",
          "admission",
          "rpc",
          "consensus",
          "metadata",
          "cluster",
          "master",
          "jobs",
          "ingest",
          "routine-load",
          "sql",
          "planner",
          "result-cache",
          "query",
          "statement",
          "server");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importPaths(MODULES.stream().map(ArchitectureTest::getClassDirectory).toList());

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      protocol,     ''
      engine,       protocol
      storage-node, protocol engine
      common,       ''
      admission,    common
      rpc,          common protocol
      consensus,    common rpc
      metadata,     common protocol
      cluster,      common protocol engine rpc consensus metadata
      master,       common admission protocol rpc consensus metadata cluster
      jobs,         common admission protocol engine rpc consensus metadata cluster
      ingest,       common admission protocol engine rpc consensus metadata cluster
      routine-load, common admission protocol rpc metadata cluster jobs ingest
      sql,          common admission
      planner,      common admission protocol engine sql metadata
      result-cache, common admission protocol engine rpc metadata cluster sql planner
      query,        common admission protocol engine rpc metadata cluster sql planner result-cache
      statement,    common admission protocol engine rpc consensus metadata cluster sql planner query ingest jobs routine-load
      server,       common admission protocol engine rpc consensus metadata cluster sql planner result-cache query ingest statement master jobs routine-load
      """)
  void usesOnlyAllowedModules(String module, String allowedModules) {
    List<String> allowed = List.of((module + " " + allowedModules).split(" "));
    String[] forbiddenPackages =
        MODULES.stream()
            .filter(other -> !allowed.contains(other))
            .map(ArchitectureTest::getPackagePattern)
            .toArray(String[]::new);

    noClasses()
        .that()
        .resideInAPackage(getPackagePattern(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbiddenPackages)
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "com.alipay.., consensus",
    "org.apache.calcite.., planner",
    "org.apache.kafka.., routine-load",
    "io.yardmaster.master.repair.., master",
    "io.yardmaster.master.transaction.., master"
  })
  void confinesPackageToOneModule(String packagePattern, String module) {
    noClasses()
        .that()
        .resideOutsideOfPackage(getPackagePattern(module))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(packagePattern)
        .check(CLASSES);
  }

  @Test
  void keepsMasterReplayAndJobsOffSystemClockAndThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(
            getPackagePattern("master"), getPackagePattern("metadata"), getPackagePattern("jobs"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class)
        .check(CLASSES);
  }

  /** The exceptions hold Raft's tasks, a socket's bytes and password checks. */
  @Test
  void keepsHeapSizingAndRequestQueuesInAdmission() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            Stream.concat(Stream.of("admission"), FROZEN_MODULES.stream())
                .map(ArchitectureTest::getPackagePattern)
                .toArray(String[]::new))
        .and()
        .haveNameNotMatching(".*\\.(SerialExecutors|ChannelInput|Authenticator)")
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .orShould()
        .callMethod(Thread.class, "yield")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Semaphore.class)
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(BlockingQueue.class)
        .check(CLASSES);
  }

  private static Path getClassDirectory(String module) {
    Path root = Path.of(System.getProperty("yardmaster.root"));
    Path parent = FROZEN_MODULES.contains(module) ? root : root.resolve("coordinator");
    return parent.resolve(module, "target", "classes");
  }

  private static String getPackagePattern(String module) {
    return "io.yardmaster." + module.replace("-", "") + "..";
  }
}
