package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.ReplicaState;

/** One node's copy of a tablet. */
public record Replica(long id, long nodeId, ReplicaState state) {
  public boolean isVoting() {
    return state == ReplicaState.VOTING;
  }

  public Replica withState(ReplicaState newState) {
    return new Replica(id, nodeId, newState);
  }
}
