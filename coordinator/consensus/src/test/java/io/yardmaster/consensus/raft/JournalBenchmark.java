package io.yardmaster.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.Leader;
import io.yardmaster.rpc.netty.NettyTransport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Prints the latency, throughput and failover time of three member processes. Run it with {@code
 * bin/mvn -pl :consensus -am test -Dtest=JournalBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
@Execution(ExecutionMode.SAME_THREAD)
class JournalBenchmark {
  private static final List<String> ADDRESSES =
      List.of("127.0.0.1:14991", "127.0.0.1:14992", "127.0.0.1:14993");
  private static final Duration WINDOW = Duration.ofSeconds(3);
  private static final Duration STALL_PERIOD = Duration.ofSeconds(60);
  private static final int RUN_COUNT = 3;
  private static final int FAILOVER_COUNT = 10;
  private static final int ENTRY_BYTES = 500;

  @TempDir Path directory;
  private final Map<String, Process> processes = new HashMap<>();

  @BeforeEach
  void startProcesses() throws IOException {
    for (String address : ADDRESSES) {
      JournalAdministration.bootstrap(directory.resolve(address), ADDRESSES);
      startProcess(address);
    }
  }

  /** Every member keeps stalling, as on a machine that is short of CPU. */
  @Test
  void printElectionsUnderStalls() throws Exception {
    findLeader();
    long firstTerm = readTerm();
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<Callable<Void>> stallers =
        ADDRESSES.stream()
            .<Callable<Void>>map(
                address ->
                    () -> {
                      Random random = new Random(address.hashCode());
                      while (stopwatch.elapsed().compareTo(STALL_PERIOD) < 0) {
                        sendSignal(address, "STOP");
                        Thread.sleep((long) (50 * Math.pow(30, random.nextDouble())));
                        sendSignal(address, "CONT");
                        Thread.sleep(random.nextInt(1_000));
                      }
                      return null;
                    })
            .toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> staller : executor.invokeAll(stallers)) {
        staller.get();
      }
    }
    System.out.println("terms under stalls: " + (readTerm() - firstTerm));
  }

  @Test
  void printSpeedAndFailoverTimes() throws Exception {
    String leader = findLeader();
    sendCommand(leader, "append 64");
    sendCommand(getOtherAddress(leader), "read 64");
    for (int i = 0; i < RUN_COUNT; i++) {
      System.out.println("append, 1 in flight: " + sendCommand(leader, "append 1"));
      System.out.println("append, 64 in flight: " + sendCommand(leader, "append 64"));
      System.out.println("follower barrier: " + sendCommand(getOtherAddress(leader), "read 1"));
    }
    for (String signal : List.of("KILL", "STOP")) {
      long firstTerm = readTerm();
      long[] stallMillis = new long[FAILOVER_COUNT];
      for (int i = 0; i < FAILOVER_COUNT; i++) {
        stallMillis[i] = measureFailover(signal).toMillis();
      }
      Arrays.sort(stallMillis);
      System.out.println("stall after " + signal + ", ms: " + Arrays.toString(stallMillis));
      System.out.println("terms for these failovers: " + (readTerm() - firstTerm));
    }
  }

  @AfterEach
  void stopProcesses() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** Returns the time until a survivor passes a barrier, which needs a commit of the new leader. */
  private Duration measureFailover(String signal) throws Exception {
    String leader = findLeader();
    sendSignal(leader, signal);
    Stopwatch stopwatch = Stopwatch.createStarted();
    assertThat(sendCommand(getOtherAddress(leader), "leader")).isNotEqualTo(leader);
    Duration stall = stopwatch.elapsed();
    if (signal.equals("STOP")) {
      sendSignal(leader, "CONT");
    } else {
      processes.get(leader).waitFor();
      startProcess(leader);
    }
    return stall;
  }

  private long readTerm() throws IOException {
    return Long.parseLong(sendCommand(ADDRESSES.getFirst(), "term"));
  }

  private String findLeader() throws IOException {
    for (String address : ADDRESSES) {
      assertThat(sendCommand(address, "leader")).isIn(ADDRESSES);
    }
    return sendCommand(ADDRESSES.getFirst(), "leader");
  }

  private void startProcess(String address) throws IOException {
    List<String> command =
        new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            MemberProcess.class.getName(),
            address,
            directory.resolve(address).toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.resolve(address).toFile());
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", directory.resolve(address).toString());
    processes.put(address, builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
  }

  private void sendSignal(String address, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(address).pid())
                .start()
                .waitFor())
        .isZero();
  }

  private String sendCommand(String address, String command) throws IOException {
    Process process = processes.get(address);
    process.outputWriter(UTF_8).append(command).append('\n').flush();
    return process.inputReader(UTF_8).readLine();
  }

  private static String getOtherAddress(String address) {
    return ADDRESSES.get((ADDRESSES.indexOf(address) + 1) % ADDRESSES.size());
  }

  /** A member without state, which answers each line of standard input with one line. */
  static final class MemberProcess implements JournalStateMachine<Long> {
    static void main(String[] arguments) {
      Settings settings =
          Settings.DEFAULTS
              .with(CoordinatorSettings.RPC_ADDRESS, arguments[0])
              .with(CoordinatorSettings.DATA_DIRECTORY, arguments[1]);
      MeterRegistry registry = new SimpleMeterRegistry();
      NettyTransport transport = NettyTransport.start(settings, registry);
      RaftJournal<Long> journal =
          RaftJournal.start(
              settings, new MemberProcess(), transport, transport, registry, System.out::println);
      TestMember.confirmAtLeaderStart(journal);
      for (String line; (line = IO.readln()) != null; ) {
        List<String> words = Splitter.on(' ').splitToList(line);
        journal.awaitReadBarrier().join();
        Leader leader = journal.getLeader().orElseThrow();
        IO.println(
            switch (words.getFirst()) {
              case "append" ->
                  measureCalls(
                      Integer.parseInt(words.getLast()),
                      () -> journal.append(leader.term(), new byte[ENTRY_BYTES]));
              case "read" ->
                  measureCalls(Integer.parseInt(words.getLast()), journal::awaitReadBarrier);
              case "term" -> String.valueOf(leader.term());
              default -> leader.address();
            });
      }
    }

    private static String measureCalls(int clientCount, Supplier<CompletableFuture<?>> call) {
      Queue<Double> latencyMillis = new ConcurrentLinkedQueue<>();
      long endNanos = System.nanoTime() + WINDOW.toNanos();
      Runnable client =
          () -> {
            for (long startNanos; (startNanos = System.nanoTime()) < endNanos; ) {
              call.get().join();
              latencyMillis.add((System.nanoTime() - startNanos) / 1e6);
            }
          };
      Stream.generate(() -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
          .limit(clientCount)
          .toList()
          .forEach(CompletableFuture::join);
      Map<Integer, Double> percentiles =
          Quantiles.percentiles().indexes(50, 99).compute(latencyMillis);
      return "%d/s, p50 %.2f ms, p99 %.2f ms"
          .formatted(
              latencyMillis.size() / WINDOW.toSeconds(), percentiles.get(50), percentiles.get(99));
    }

    @Override
    public Long apply(long index, long term, ByteBuffer entry) {
      return index;
    }

    @Override
    public JournalStateMachine.Snapshot captureSnapshot() {
      return _ -> {};
    }

    @Override
    public void loadSnapshot(Path snapshotDirectory) {}
  }
}
