package io.yardmaster.testing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.ClusterDirectory;
import io.yardmaster.cli.cluster.ClusterSpec;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberGroup;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cli.cluster.PortPlan;
import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.consensus.raft.JournalAdministration;
import io.yardmaster.testing.fault.FaultyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A temporary cluster of small processes on free ports, started by the same code as {@code cluster
 * start}. Its processes end with the JVM at the latest. Its logs are kept under {@code
 * target/cluster-logs}.
 */
public final class TestCluster implements AutoCloseable {
  /** Leaves room for nodes that a test adds. */
  private static final int SPARE_NODE_COUNT = 20;

  /** Short tests end before the optimizing compiler has repaid its CPU time. */
  private static final List<String> JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-Xmx768m");

  private final PortReservation ports;
  private final LocalCluster cluster;
  private final @Nullable FaultyNetwork network;

  /** Configures a cluster; the default is 3 coordinators and 5 nodes with default settings. */
  public static final class Builder {
    private final Map<String, String> coordinatorSettings = new LinkedHashMap<>();
    private final Map<String, String> nodeSettings = new LinkedHashMap<>();
    private final List<String> coordinatorJvmOptions = new ArrayList<>(JVM_OPTIONS);
    private final List<String> nodeJvmOptions = new ArrayList<>(JVM_OPTIONS);
    private int coordinatorCount = 3;
    private int nodeCount = 5;
    private boolean networkFaults;

    public Builder setCoordinatorCount(int count) {
      coordinatorCount = count;
      return this;
    }

    public Builder setNodeCount(int count) {
      nodeCount = count;
      return this;
    }

    public Builder putCoordinatorSetting(String name, String value) {
      coordinatorSettings.put(name, value);
      return this;
    }

    /** Keeps the delays of a busy machine from making a query scan, queue or change its owner. */
    public Builder disableCacheLagLimit() {
      return putCoordinatorSetting("query_result_cache_max_lag", "10m")
          .putCoordinatorSetting("target_scheduling_delay", "0s");
    }

    public Builder putNodeSetting(String name, String value) {
      nodeSettings.put(name, value);
      return this;
    }

    public Builder addCoordinatorJvmOption(String option) {
      coordinatorJvmOptions.add(option);
      return this;
    }

    public Builder addNodeJvmOption(String option) {
      nodeJvmOptions.add(option);
      return this;
    }

    /** Uses the compiler and heaps of {@code cluster start}, for tests that print timings. */
    public Builder useProductionJvmOptions() {
      coordinatorJvmOptions.removeAll(JVM_OPTIONS);
      nodeJvmOptions.clear();
      return this;
    }

    /** Routes all traffic between members through a {@link FaultyNetwork}. */
    public Builder enableNetworkFaults() {
      networkFaults = true;
      return this;
    }

    /** Writes the cluster's files and starts no process. */
    public TestCluster build() {
      return new TestCluster(this);
    }

    /** Returns once loads and queries work. */
    public TestCluster start() {
      TestCluster testCluster = build();
      try {
        testCluster.cluster.start();
      } catch (RuntimeException e) {
        testCluster.close();
        throw new IllegalStateException(
            "The cluster did not start; its logs are in " + testCluster.getLogArchive(), e);
      }
      return testCluster;
    }
  }

  private static final class SharedHolder {
    // Tests count replicas, and a move adds one for a moment.
    static final TestCluster INSTANCE =
        builder().putCoordinatorSetting("max_concurrent_moves", "0").disableCacheLagLimit().start();

    static {
      Runtime.getRuntime().addShutdownHook(new Thread(INSTANCE::close));
    }
  }

  private TestCluster(Builder builder) {
    int portCount = PortPlan.countPorts(builder.nodeCount + SPARE_NODE_COUNT);
    ports = PortReservation.reservePorts(builder.networkFaults ? 2 * portCount : portCount);
    ClusterSpec spec =
        new ClusterSpec(
            new MemberGroup(
                builder.coordinatorCount,
                builder.coordinatorSettings,
                builder.coordinatorJvmOptions),
            0,
            new MemberGroup(builder.nodeCount, builder.nodeSettings, builder.nodeJvmOptions),
            PortPlan.fromBasePort(ports.getBasePort())
                .withProxyOffset(builder.networkFaults ? portCount : 0));
    cluster =
        new LocalCluster(
            ClusterDirectory.create(Directories.createTemporaryDirectory("yardmaster-test-"), spec),
            LocalCluster.Lifetime.ATTACHED);
    network = builder.networkFaults ? new FaultyNetwork(cluster) : null;
  }

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Returns the default cluster that all tests of this JVM share. A test must use a database of its
   * own, must inject no fault, and must not close it.
   */
  public static TestCluster getShared() {
    return SharedHolder.INSTANCE;
  }

  /** Returns a client of the coordinator with the given index, counted from 0. */
  public CoordinatorClient getClient(int coordinatorIndex) {
    return cluster.getCoordinators().get(coordinatorIndex).client();
  }

  /** Returns the members, to kill, pause, restart or add to them. */
  public LocalCluster getCluster() {
    return cluster;
  }

  /** Replaces the coordinators with newly bootstrapped ones at the same addresses. */
  public void replaceCoordinators() {
    List<Member> coordinators = cluster.getCoordinators();
    coordinators.forEach(this::destroyDisk);
    coordinators.forEach(
        member ->
            JournalAdministration.bootstrap(
                member.dataDirectory(), Lists.transform(coordinators, Member::address)));
    coordinators.forEach(cluster::startMember);
    waitForCoordinators();
  }

  /** Kills {@code member}, and deletes its data. */
  public void destroyDisk(Member member) {
    cluster.getProcess(member).kill();
    Directories.deleteTree(member.dataDirectory());
  }

  /** Waits for a master, and until every coordinator answers. It needs no node. */
  public void waitForCoordinators() {
    cluster.waitForMaster();
    Polling.requireWithin(
        Duration.ofMinutes(3),
        "all coordinators",
        () ->
            cluster.fetchHealth().values().stream()
                .allMatch(CoordinatorClient.Health::isAvailable));
  }

  public FaultyNetwork getNetwork() {
    return requireNonNull(network, "The cluster was built without enableNetworkFaults()");
  }

  @Override
  public void close() {
    cluster.kill();
    try (ports;
        network) {
      Files.createDirectories(requireNonNull(getLogArchive().getParent()));
      Directories.copyTree(cluster.getDirectory().path().resolve("logs"), getLogArchive());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      cluster.destroy();
    }
  }

  private Path getLogArchive() {
    return Path.of("target", "cluster-logs")
        .resolve(cluster.getDirectory().path().getFileName())
        .toAbsolutePath();
  }
}
