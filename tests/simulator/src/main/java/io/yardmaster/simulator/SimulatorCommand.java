package io.yardmaster.simulator;

import com.google.common.base.Stopwatch;
import io.yardmaster.simulator.runtime.Violation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command line of {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs consecutive seeds, and exits with 1 if any has a violation.")
public final class SimulatorCommand implements Callable<Integer> {
  private static final int SEEDS_PER_BATCH = 500;
  private static final int SEEDS_PER_PROGRESS_LINE = 10_000;

  @Option(names = "--first-seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of seeds.")
  private long seedCount = 1_000;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--counters", description = "Prints how often the runs reached each situation.")
  private boolean printCounters;

  @Option(
      names = "--trace",
      paramLabel = "SEED",
      description = "Runs one seed, and prints each of its steps.")
  private @Nullable Long tracedSeed;

  static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (tracedSeed != null) {
      Optional<Violation> violation = Simulation.runSeed(tracedSeed, System.out).violation();
      violation.ifPresent(found -> found.printStackTrace(System.out));
      return violation.isEmpty() ? 0 : 1;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    Map<String, Long> counters = new TreeMap<>();
    long violationCount = 0;
    for (long doneCount = 0; doneCount < seedCount; doneCount += SEEDS_PER_BATCH) {
      if (doneCount > 0 && doneCount % SEEDS_PER_PROGRESS_LINE == 0) {
        System.err.printf("%d seeds after %s%n", doneCount, stopwatch);
      }
      for (Simulation.Result result :
          runBatch(firstSeed + doneCount, Math.min(SEEDS_PER_BATCH, seedCount - doneCount))) {
        result
            .counters()
            .forEachEntry((name, count) -> counters.merge(name, (long) count, Long::sum));
        if (result.violation().isPresent()) {
          violationCount++;
          System.out.printf("seed %d: %s%n", result.seed(), result.violation().get().getMessage());
        }
      }
    }
    if (printCounters) {
      counters.forEach((name, count) -> System.out.printf("%12d %s%n", count, name));
    }
    System.out.printf(
        "%d seeds from %d: %d with a violation, in %s%n",
        seedCount, firstSeed, violationCount, stopwatch);
    return violationCount == 0 ? 0 : 1;
  }

  private List<Simulation.Result> runBatch(long startSeed, long count) {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<CompletableFuture<Simulation.Result>> runs =
          LongStream.range(startSeed, startSeed + count)
              .mapToObj(
                  seed ->
                      CompletableFuture.supplyAsync(() -> Simulation.runSeed(seed, null), executor))
              .toList();
      return runs.stream().map(CompletableFuture::join).toList();
    }
  }
}
