package io.yardmaster.metadata;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One bucket of a {@link TabletLayout} as objects, for code that is off the hot paths. */
public record Tablet(long id, List<Replica> replicas) {
  public Optional<Replica> findReplica(long replicaId) {
    return replicas.stream().filter(replica -> replica.id() == replicaId).findFirst();
  }

  public boolean hasReplicaOn(long nodeId) {
    return replicas.stream().anyMatch(replica -> replica.nodeId() == nodeId);
  }

  public List<Replica> getVoters() {
    return replicas.stream().filter(Replica::isVoting).toList();
  }

  /** Adds {@code replica}, or replaces the one with its id. */
  public Tablet withReplica(Replica replica) {
    return new Tablet(
        id,
        Stream.concat(withoutReplica(replica.id()).replicas.stream(), Stream.of(replica)).toList());
  }

  public Tablet withoutReplica(long replicaId) {
    return new Tablet(id, replicas.stream().filter(replica -> replica.id() != replicaId).toList());
  }
}
