package io.yardmaster.simulator.workload;

import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Optional;

/**
 * Creates and drops indexes, and adds segments to them, while {@link Workload} loads its tables.
 */
public final class IndexWorkload {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private EventLoop.Cancellable nextRequest = () -> {};

  public IndexWorkload(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new Client(scheduler, cluster);
  }

  public void startTraffic() {
    MetadataImage image = cluster.getCommittedImage();
    List<Table> tables =
        image.catalog().tables().values().stream()
            .filter(table -> Workload.isOwnTable(table.name()))
            .toList();
    if (!tables.isEmpty() && Companions.areEnabled(image)) {
      Command command = drawCommand(scheduler.drawElement(tables));
      client.sendRequest(
          command,
          (services, _) -> services.context().master().execute(command),
          _ -> scheduler.incrementCounter("command: " + command.getKindCase()),
          _ -> {});
    }
    nextRequest = scheduler.schedule(scheduler.drawDuration(50, 3_000), this::startTraffic);
  }

  public void stopTraffic() {
    nextRequest.cancel();
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  private Command drawCommand(Table table) {
    Command.Builder command = Command.newBuilder();
    if (!table.companions().isEmpty() && scheduler.drawBoolean(0.5)) {
      command
          .getAddSegmentBuilder()
          .setTableId(table.id())
          .setCompanionId(scheduler.drawElement(table.companions()).getId());
    } else {
      TableDefinition.Builder definition = table.definition().toBuilder().clearIndexedColumnIds();
      if (scheduler.drawBoolean(0.9)) {
        definition.addIndexedColumnIds(Tables.VALUE_COLUMN);
      }
      if (scheduler.drawBoolean(0.5)) {
        definition.addIndexedColumnIds(Tables.VALUE_COLUMN - 1);
      }
      command
          .getAlterTableBuilder()
          .setTableId(table.id())
          .setExpectedDefinition(table.definition())
          .setDefinition(definition);
    }
    return command.build();
  }
}
