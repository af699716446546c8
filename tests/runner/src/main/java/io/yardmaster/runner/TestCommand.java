package io.yardmaster.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs in the project's root directory, after {@code bin/test} has compiled all modules. */
@Command(name = "bin/test", description = "Runs the static checks and the tests in parallel JVMs.")
final class TestCommand implements Callable<Integer> {
  /** A shard may run two clusters of eight JVMs, whose tests have timeouts. */
  private static final int CORES_PER_JOB = 4;

  private static final long MEMORY_BYTES_PER_JOB = 10L << 30;

  /** Limited by the ports that {@code PortReservation} can assign. */
  private static final int MAX_DEFAULT_JOB_COUNT = 10;

  /** With fewer jobs, the classes of {@code long-tests.txt} would take too long. */
  private static final int MIN_JOB_COUNT_FOR_LONG_TESTS = 4;

  private final Path root = Path.of("").toAbsolutePath();
  private final Path runnerDirectory = root.resolve("tests/runner");
  private final Instant startTime = Instant.now();

  @SuppressWarnings("NullAway.Init")
  @Spec
  CommandSpec spec;

  @Parameters(
      paramLabel = "SELECTOR",
      description = "A module or a test class; * matches any text. Default: all.")
  List<String> selectors = new ArrayList<>();

  @Option(names = "--no-checks", description = "Skips the formatter, Error Prone and NullAway.")
  boolean skipsChecks;

  @Option(names = "--long", description = "Includes all tests with the tag long.")
  boolean includesAllLongTests;

  @Option(names = "--jobs", description = "Concurrent JVMs. Default here: ${DEFAULT-VALUE}.")
  int jobCount = computeDefaultJobCount();

  @Option(names = "--repeat", description = "Runs each class this many times.")
  int repeatCount = 1;

  @Option(names = "--record-times", description = "Updates tests/runner/times.txt.")
  boolean recordsTimes;

  @Option(names = "-D", description = "A system property for the tests.")
  Map<String, String> properties = new LinkedHashMap<>();

  @Option(names = "--help", usageHelp = true, description = "Prints this text.")
  boolean printsHelp;

  static void main(String[] arguments) {
    System.exit(new CommandLine(new TestCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (jobCount < 1 || repeatCount < 1) {
      throw new ParameterException(spec.commandLine(), "--jobs and --repeat must be positive");
    }
    List<TestClass> allClasses = TestClass.findAll(root);
    List<TestClass> classes =
        selectors.isEmpty() ? allClasses : selectClasses(allClasses, selectors);
    RecordedTimes times = new RecordedTimes(runnerDirectory.resolve("times.txt"));
    List<Job> jobs =
        createJobs(
            Shard.splitClasses(classes, times::getSeconds), selectLongTestClasses(allClasses));
    System.out.printf(
        "Running %d classes in %d processes, %d at a time%n",
        classes.size(), jobs.size(), jobCount);

    List<ClassResult> classResults = new ArrayList<>();
    long failureCount = 0;
    try (var executor = Executors.newFixedThreadPool(jobCount)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopJobs(executor)));
      List<Callable<Job.Result>> tasks =
          jobs.stream().<Callable<Job.Result>>map(job -> () -> runJob(job)).toList();
      for (Future<Job.Result> future : executor.invokeAll(tasks)) {
        Job.Result result = future.get();
        classResults.addAll(result.classes());
        failureCount += result.failureCount();
        System.out.print(result.failureReport());
      }
    }
    if (recordsTimes) {
      times.updateFile(classResults, allClasses);
    }
    long passedCount = classResults.stream().mapToLong(ClassResult::passed).sum();
    long skippedCount = classResults.stream().mapToLong(ClassResult::skipped).sum();
    boolean hasNoTests = passedCount + failureCount + skippedCount == 0;
    if (hasNoTests) {
      System.out.println("No test ran. Tests with the tag long need --long.");
    }
    System.out.printf(
        "%d passed, %d failed, %d skipped%n", passedCount, failureCount, skippedCount);
    return failureCount > 0 || hasNoTests ? 1 : 0;
  }

  /** An interrupted job stops its processes. */
  private static void stopJobs(ExecutorService executor) {
    executor.shutdownNow();
    executor.close();
  }

  private static int computeDefaultJobCount() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    int coreCount = Runtime.getRuntime().availableProcessors();
    return Math.clamp(
        Math.min(coreCount / CORES_PER_JOB, memoryBytes / MEMORY_BYTES_PER_JOB),
        1,
        MAX_DEFAULT_JOB_COUNT);
  }

  private List<TestClass> selectClasses(List<TestClass> allClasses, List<String> classSelectors) {
    for (String selector : classSelectors) {
      if (allClasses.stream().noneMatch(testClass -> testClass.matches(selector))) {
        throw new ParameterException(
            spec.commandLine(), "No module or test class matches selector=" + selector);
      }
    }
    return allClasses.stream()
        .filter(testClass -> classSelectors.stream().anyMatch(testClass::matches))
        .toList();
  }

  /** Returns the classes whose tests with the tag {@code long} run too. */
  private List<TestClass> selectLongTestClasses(List<TestClass> allClasses) throws IOException {
    if (includesAllLongTests) {
      return allClasses;
    }
    if (jobCount < MIN_JOB_COUNT_FOR_LONG_TESTS) {
      return List.of();
    }
    List<String> lines = Files.readAllLines(runnerDirectory.resolve("long-tests.txt"));
    return allClasses.stream()
        .filter(testClass -> lines.stream().anyMatch(testClass::matches))
        .toList();
  }

  private List<Job> createJobs(List<Shard> shards, List<TestClass> longTestClasses)
      throws IOException {
    Path logDirectory =
        Files.createTempDirectory(
            Files.createDirectories(root.resolve("target/test-logs")), "run-");
    List<Job> jobs = new ArrayList<>();
    if (!skipsChecks) {
      // A build directory of its own, because the tests use the classes in the default one.
      String command =
          "bin/mvn -B -Doutput.directory=target/checks"
              + " -Dorg.slf4j.simpleLogger.defaultLogLevel=warn test-compile";
      jobs.add(
          new Job(
              List.of("sh", "-c", command),
              root,
              logDirectory.resolve("static-checks"),
              List.of()));
    }
    for (int repetition = 0; repetition < repeatCount; repetition++) {
      for (Shard shard : shards) {
        Path outputDirectory = logDirectory.resolve(jobs.size() + "-" + shard.getName());
        jobs.add(createShardJob(shard, longTestClasses, outputDirectory));
      }
    }
    return jobs;
  }

  private Job createShardJob(Shard shard, List<TestClass> longTestClasses, Path outputDirectory)
      throws IOException {
    Path module = root.resolve(shard.getModule());
    Path moduleOptions = module.resolve("jvm.options");
    List<String> command = new ArrayList<>();
    command.add(Job.getJdkProgram("java"));
    command.add("@" + root.resolve("tests/jvm.options"));
    if (Files.exists(moduleOptions)) {
      command.add("@" + moduleOptions);
    }
    command.add("-Dyardmaster.root=" + root);
    properties.forEach((name, value) -> command.add("-D" + name + "=" + value));
    command.add(
        "--class-path="
            + String.join(
                File.pathSeparator,
                module.resolve("target/test-classes").toString(),
                module.resolve("target/classes").toString(),
                Files.readString(module.resolve("target/test-class-path")),
                runnerDirectory.resolve("target/classes").toString()));
    command.add(ShardMain.class.getName());
    command.add(outputDirectory.toString());
    for (TestClass testClass : shard.classes()) {
      command.add(
          testClass.name() + (longTestClasses.contains(testClass) ? ShardMain.LONG_SUFFIX : ""));
    }
    return new Job(
        command, module, outputDirectory, shard.classes().stream().map(TestClass::name).toList());
  }

  private Job.Result runJob(Job job) throws IOException, InterruptedException {
    Instant jobStartTime = Instant.now();
    Job.Result result = job.runProcess(Duration.ofMinutes(includesAllLongTests ? 120 : 20));
    Instant endTime = Instant.now();
    System.out.printf(
        "[%4d s] %-6s %s (%d s)%n",
        Duration.between(startTime, endTime).toSeconds(),
        result.failureCount() == 0 ? "ok" : "FAILED",
        job.outputDirectory().getFileName(),
        Duration.between(jobStartTime, endTime).toSeconds());
    return result;
  }
}
