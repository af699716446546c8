package io.yardmaster.simulator.workload;

import com.google.common.collect.ImmutableMap;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Random writes and cached panels on the {@link DashboardTable}. */
public final class DashboardWorkload {
  private static final int PANELS_PER_WRITE = 3;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private final DashboardWriter writer;
  private final PanelClient panels;
  private EventLoop.Cancellable nextRequest = () -> {};

  public DashboardWorkload(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new Client(scheduler, cluster);
    writer = new DashboardWriter(scheduler);
    panels = new PanelClient(scheduler, cluster);
  }

  public void createTable() {
    DashboardTable.Kind kind = scheduler.drawElement(List.of(DashboardTable.Kind.values()));
    Command command =
        Command.newBuilder().setCreateTable(DashboardTable.defineTable(kind, scheduler)).build();
    client.sendRequest(
        command,
        (services, _) -> services.context().master().execute(command),
        _ -> scheduler.incrementCounter("dashboard table: " + kind),
        _ -> {});
  }

  /** Replaces the traffic with Poisson arrivals. There is none without {@link #createTable}. */
  public void startTraffic(Duration meanInterval) {
    stopTraffic();
    if (cluster
        .getCommittedImage()
        .catalog()
        .findTable(Tables.DATABASE, DashboardTable.NAME)
        .isPresent()) {
      nextRequest =
          scheduler.schedule(
              scheduler.drawInterval(meanInterval),
              () -> {
                sendRandomRequests();
                startTraffic(meanInterval);
              });
    }
  }

  public void stopTraffic() {
    nextRequest.cancel();
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  public void clearCaches() {
    cluster.getCoordinators().forEach(host -> host.getServices().cache().removeAllEntries());
  }

  /** Describes what a cache or a delta store has not released. */
  public Optional<String> findReservation() {
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      Admission admission = coordinator.getServices().admission();
      Map<String, Long> amounts =
          ImmutableMap.of(
              "entryBytes", admission.getMemory(MemoryShare.RESULT_CACHE).getUsedAmount(),
              "deltaBytes", admission.getMemory(MemoryShare.DELTAS).getUsedAmount(),
              "buildPermits",
                  admission.getQueue(ResourceGroup.CACHE_BUILDS).getBudget().getUsedAmount());
      if (amounts.values().stream().anyMatch(amount -> amount != 0)) {
        return Optional.of("%s still has reservations=%s".formatted(coordinator, amounts));
      }
    }
    return Optional.empty();
  }

  private void sendRandomRequests() {
    client.sendRequest(
        "dashboard write",
        (services, image) -> startWrite(services, getTable(image)),
        _ -> {},
        _ -> {});
    for (int index = 0; index < PANELS_PER_WRITE; index++) {
      scheduler.schedule(
          scheduler.drawDuration(1, 100),
          () ->
              client.sendRequest(
                  "panel",
                  (services, image) -> panels.readPanel(services, image, getTable(image)),
                  _ -> {},
                  _ -> {}));
    }
  }

  private CompletableFuture<?> startWrite(CoordinatorHost.Services services, Table table) {
    if (scheduler.drawBoolean(0.01)) {
      return services
          .context()
          .master()
          .execute(
              Command.newBuilder()
                  .setTruncate(Command.Truncate.newBuilder().setTableId(table.id()))
                  .build());
    }
    return writer.startRandomWrite(services, table);
  }

  private static Table getTable(MetadataImage image) {
    return image.catalog().getTable(Tables.DATABASE, DashboardTable.NAME);
  }
}
