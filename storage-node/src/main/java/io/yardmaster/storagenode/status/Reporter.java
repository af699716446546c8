package io.yardmaster.storagenode.status;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.runtime.NodeLog;
import io.yardmaster.storagenode.store.DurableState;
import io.yardmaster.storagenode.store.NodeIdentity;
import java.io.IOException;
import java.time.Duration;

/** Sends the full report to the master (T1, T2). One thread runs it. */
public final class Reporter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final DurableState state;
  private final ReplicaLister lister;
  private final NodeClient client;
  private final Duration reportInterval;

  public Reporter(
      DurableState state, ReplicaLister lister, NodeClient client, Duration reportInterval) {
    this.state = state;
    this.lister = lister;
    this.client = client;
    this.reportInterval = reportInterval;
  }

  /** Returns the delay until the next report. A new epoch ends the wait for the former master. */
  public Duration sendReport() {
    NodeIdentity identity = state.getIdentity();
    String failure;
    try {
      Reply reply =
          client.call(
              identity.masterAddress(),
              lister.createReport(identity),
              TIMEOUT,
              () -> state.getIdentity().checkEpoch(identity.epoch()));
      if (reply.getStatus() == Status.OK) {
        return reportInterval;
      }
      failure = reply.getStatus() + ": " + reply.getMessage();
    } catch (RequestException newEpoch) {
      return RETRY_DELAY; // The heartbeat that raised the epoch ends this delay.
    } catch (IOException e) {
      failure = e.toString();
    }
    NodeLog.logMessage(
        "Cannot report to master_address=%s: %s".formatted(identity.masterAddress(), failure));
    return RETRY_DELAY;
  }
}
