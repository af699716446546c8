package io.yardmaster.simulator.cluster;

import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.NodeModel;
import io.yardmaster.simulator.node.ReplicaModel;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Network;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.VirtualProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Injects overlapping faults for one round, and undoes each after a random time. Faults that
 * destroy data hit a single node per round, since the promises cover one failure between repairs.
 */
public final class FaultInjector {
  private final Scheduler scheduler;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final NodeHost victim;
  private final Set<Runnable> pendingUndos = new LinkedHashSet<>();
  private boolean stopped;

  public FaultInjector(Scheduler scheduler, Scenario scenario, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.cluster = cluster;
    victim = scheduler.drawElement(cluster.getNodes());
  }

  public void startFaults() {
    cluster.getNetwork().setFaultProbability(scenario.messageFaultProbability());
    victim.backUpDisk();
    scheduleFault();
  }

  /** Undoes every fault, except that destroyed data and lost nodes stay so. */
  public void stopFaults() {
    stopped = true;
    cluster.getNetwork().setFaultProbability(0);
    pendingUndos.forEach(Runnable::run);
    pendingUndos.clear();
  }

  private void scheduleFault() {
    scheduler.schedule(
        scheduler.drawInterval(scenario.faultInterval()),
        () -> {
          if (!stopped) {
            // A load is in flight for milliseconds, so a fault at a random time would rarely meet
            // one.
            if (scheduler.drawBoolean(0.7)) {
              cluster.onNextDataOrder(
                  () -> scheduler.schedule(scheduler.drawDuration(0.2, 15), this::injectFault));
            } else {
              injectFault();
            }
            scheduleFault();
          }
        });
  }

  private void injectFault() {
    if (stopped) {
      return;
    }
    Fault fault = scheduler.drawElement(scenario.faults());
    scheduler.incrementCounter("fault: " + fault);
    scheduler.traceEvent("fault", fault);
    Runnable undo = applyFault(fault);
    pendingUndos.add(undo);
    scheduler.schedule(
        scheduler.drawDuration(10, 8_000),
        () -> {
          if (pendingUndos.remove(undo)) {
            scheduler.traceEvent("end of fault", fault);
            undo.run();
          }
        });
    if (scheduler.drawBoolean(0.3)) {
      victim.backUpDisk();
    }
  }

  /** Returns what ends the fault. */
  private Runnable applyFault(Fault fault) {
    return switch (fault) {
      case ELECTION -> {
        cluster.getJournal().forceElection();
        yield () -> {};
      }
      case COORDINATOR_CRASH -> crashHosts(List.of(drawCoordinator()));
      case COORDINATOR_PAUSE -> pauseHost(drawCoordinator());
      case REPLAY_STALL -> drawCoordinator().getServices().journal().stallReplay();
      case COORDINATOR_PARTITION -> partitionHost(drawCoordinator());
      case NODE_CRASH -> crashHosts(List.of(drawNode()));
      case NODE_PAUSE -> pauseHost(drawNode());
      case NODE_PARTITION -> partitionHost(drawNode());
      case SLOW_HOST ->
          cluster.getNetwork().slowAddress(scheduler.drawElement(cluster.getHosts()).getAddress());
      case SLOW_CLONES -> {
        NodeHost node = drawNode();
        node.setCloneDelay(scheduler.drawDuration(2_000, 15_000));
        yield () -> node.setCloneDelay(Duration.ZERO);
      }
      case DISK_FULL -> {
        NodeModel node = drawNode().getModel();
        node.setDiskFull(true);
        yield () -> node.setDiskFull(false);
      }
      case POWER_LOSS -> crashHosts(cluster.getHosts());
      case DISK_WIPE -> {
        victim.wipeDisk();
        yield crashHosts(List.of(victim));
      }
      case DISK_ROLLBACK -> {
        victim.restoreDisk();
        yield crashHosts(List.of(victim));
      }
      case REPLICA_CORRUPTION -> {
        victim.getModel().getReplicas().stream()
            .filter(_ -> scheduler.drawBoolean(0.3))
            .forEach(ReplicaModel::markCorrupt);
        yield () -> {};
      }
      case NODE_LOSS -> {
        if (cluster.tryRetireNode(victim)) {
          cluster.destroyNode(victim);
        }
        yield () -> {};
      }
    };
  }

  private Runnable crashHosts(List<? extends Host> hosts) {
    scheduler.traceEvent("killing", hosts);
    hosts.forEach(host -> host.getProcess().kill());
    return () -> hosts.stream().filter(cluster.getHosts()::contains).forEach(Host::startIfDead);
  }

  private Runnable pauseHost(Host host) {
    scheduler.traceEvent("pausing", host);
    VirtualProcess process = host.getProcess();
    process.pause();
    return process::resume;
  }

  private Runnable partitionHost(Host host) {
    List<? extends Host> others =
        scheduler.drawElement(
            List.of(
                cluster.getCoordinators(),
                cluster.getNodes(),
                cluster.getHosts(),
                List.of(scheduler.drawElement(cluster.getHosts()))));
    boolean outgoing = scheduler.drawBoolean(0.75);
    boolean incoming = !outgoing || scheduler.drawBoolean(0.67);
    List<Network.Link> links = new ArrayList<>();
    for (Host other : others) {
      if (outgoing && !other.equals(host)) {
        links.add(new Network.Link(host.getAddress(), other.getAddress()));
      }
      if (incoming && !other.equals(host)) {
        links.add(new Network.Link(other.getAddress(), host.getAddress()));
      }
    }
    scheduler.traceEvent("blocking", links);
    return cluster.getNetwork().blockLinks(links);
  }

  private CoordinatorHost drawCoordinator() {
    return scheduler.drawBoolean(0.5)
        ? cluster.getMaster()
        : scheduler.drawElement(cluster.getCoordinators());
  }

  private NodeHost drawNode() {
    return scheduler.drawElement(cluster.getNodes());
  }
}
