package io.yardmaster.simulator.node;

import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.storagenode.conformance.OrderContract;
import io.yardmaster.storagenode.harness.ProtocolClient;

/** The model passes the reference node's conformance tests for heartbeats and commands. */
class NodeModelTest extends OrderContract {
  @Override
  protected ProtocolClient getRegisteredClient() {
    Scheduler scheduler = new Scheduler(1, null);
    NodeModel model = new NodeModel(scheduler.drawUniqueId(), scheduler.drawUniqueId(), 1_000);
    ProtocolClient client = new ProtocolClient(model::handleRequest, "master:9010");
    client.register();
    return client;
  }
}
