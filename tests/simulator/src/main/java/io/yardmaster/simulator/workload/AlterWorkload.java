package io.yardmaster.simulator.workload;

import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.simulator.cluster.Scenario;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Optional;

/** Changes the replication factors of tables and partitions, and a {@link WidenedColumn}. */
public final class AlterWorkload {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private final int minFactor;
  private boolean isRunning;

  public AlterWorkload(Scheduler scheduler, Scenario scenario, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new Client(scheduler, cluster);
    // The faults destroy the data of at most one node at a time.
    minFactor = scenario.destroysData() ? 2 : 1;
  }

  public void startTraffic() {
    isRunning = true;
    scheduleChange();
  }

  public void stopTraffic() {
    isRunning = false;
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  private void scheduleChange() {
    scheduler.schedule(
        scheduler.drawDuration(50, 4_000),
        () -> {
          if (isRunning) {
            List<Table> tables =
                List.copyOf(cluster.getCommittedImage().catalog().tables().values());
            if (!tables.isEmpty()) {
              changeFactor(scheduler.drawElement(tables));
            }
            tables.stream()
                .filter(table -> table.name().equals(DashboardTable.NAME))
                .forEach(this::widenColumn);
            scheduleChange();
          }
        });
  }

  private void changeFactor(Table table) {
    int factor = scheduler.getRandom().nextInt(minFactor, Scenario.REPLICATION_FACTOR + 1);
    Command.Builder builder = Command.newBuilder();
    if (scheduler.drawBoolean(0.25)) {
      builder.setAlterTable(
          createChange(table, table.definition().toBuilder().setReplicationFactor(factor).build()));
    } else {
      builder.getSetReplicationFactorBuilder().setTableId(table.id()).setReplicationFactor(factor);
      if (scheduler.drawBoolean(0.4)) {
        builder.getSetReplicationFactorBuilder().addPartitionNames("p0");
      }
    }
    sendCommand(builder.build(), "replication factor set to " + factor);
  }

  private void widenColumn(Table table) {
    TableDefinition definition = WidenedColumn.changeDefinition(table.definition());
    sendCommand(
        Command.newBuilder().setAlterTable(createChange(table, definition)).build(),
        "column added or widened");
  }

  private static Command.AlterTable.Builder createChange(Table table, TableDefinition definition) {
    return Command.AlterTable.newBuilder()
        .setTableId(table.id())
        .setExpectedDefinition(table.definition())
        .setDefinition(definition);
  }

  private void sendCommand(Command command, String counterName) {
    client.sendRequest(
        command,
        (services, _) -> services.context().master().execute(command),
        _ -> scheduler.incrementCounter(counterName),
        _ -> {});
  }
}
