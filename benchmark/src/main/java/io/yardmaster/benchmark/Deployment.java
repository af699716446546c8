package io.yardmaster.benchmark;

import io.yardmaster.benchmark.report.ResourceMeter;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.PortReservation;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.fault.FaultyNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The cluster under test. */
sealed interface Deployment extends AutoCloseable {
  List<CoordinatorClient> coordinators();

  List<NodeProbe> nodes();

  /**
   * Returns a directory on the cluster's disk, or on the driver's if the cluster runs elsewhere.
   */
  default Path getDiskDirectory() {
    return this instanceof Local local
        ? local.cluster().getDirectory().path()
        : Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Returns a meter for each role whose processes are on this machine. */
  default Map<String, ResourceMeter> startResourceMeters() {
    Map<String, ResourceMeter> meters = new TreeMap<>();
    meters.put("driver", new ResourceMeter(() -> List.of(ProcessHandle.current())));
    if (this instanceof Local local) {
      meters.put(
          "coordinators", new ResourceMeter(() -> local.listProcesses(MemberKind.COORDINATOR)));
      meters.put("nodes", new ResourceMeter(() -> local.listProcesses(MemberKind.STORAGE_NODE)));
    }
    return meters;
  }

  @Override
  void close();

  /** A cluster at given addresses. */
  record Remote(List<CoordinatorClient> coordinators, List<NodeProbe> nodes) implements Deployment {
    @Override
    public void close() {}
  }

  /** A cluster that the driver has started. */
  record Local(
      LocalCluster cluster,
      Optional<FaultyNetwork> network,
      PortReservation ports,
      Optional<PreloadRetention> preloadRetention)
      implements Deployment {
    @Override
    public List<CoordinatorClient> coordinators() {
      return cluster.getCoordinators().stream().map(Member::client).toList();
    }

    @Override
    public List<NodeProbe> nodes() {
      return cluster.getNodes().stream().map(NodeProbe::new).toList();
    }

    List<ProcessHandle> listProcesses(MemberKind kind) {
      return cluster.getDirectory().listMembers(kind).stream()
          .flatMap(member -> cluster.getProcess(member).findHandle().stream())
          .toList();
    }

    @Override
    public void close() {
      cluster.stop();
      network.ifPresent(FaultyNetwork::close);
      ports.close();
    }
  }
}
