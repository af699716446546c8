package io.yardmaster.query.dispatch;

import io.yardmaster.admission.NodeQueues;
import io.yardmaster.admission.Permit;

/** The queues in which the fragments of one user's scan wait for their nodes. */
public record NodePermits(NodeQueues queues, String user) {

  Permit requestPermit(long nodeId) {
    return queues.requestPermit(nodeId, user, 1);
  }
}
