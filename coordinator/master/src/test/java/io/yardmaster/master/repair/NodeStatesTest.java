package io.yardmaster.master.repair;

import static io.yardmaster.metadata.proto.ReplicaState.CATCHING_UP;
import static io.yardmaster.metadata.proto.ReplicaState.QUARANTINED;
import static io.yardmaster.metadata.proto.ReplicaState.VOTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ReplicaState;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeStatesTest {
  private final NodeStates withoutSpareNode =
      new NodeStates(LongSet.of(0, 1), LongSet.of(2), LongSet.of());
  private final NodeStates withSpareNode =
      new NodeStates(LongSet.of(0, 1, 3), LongSet.of(2), LongSet.of());

  @Test
  void reportsTabletThatNeedsReplicaOnlyIfNodeCanTakeIt() {
    for (TabletLayout layout :
        List.of(createLayout(VOTING, VOTING, VOTING), createLayout(VOTING, VOTING))) {
      assertThat(withoutSpareNode.isMisplaced(layout, 0, 3)).isFalse();
      assertThat(withSpareNode.isMisplaced(layout, 0, 3)).isTrue();
    }
  }

  @Test
  void reportsRemovableReplicaWithoutSpareNode() {
    assertThat(withoutSpareNode.isMisplaced(createLayout(VOTING, VOTING, CATCHING_UP), 0, 3))
        .isTrue();
    assertThat(withoutSpareNode.isMisplaced(createLayout(VOTING, QUARANTINED), 0, 3)).isTrue();
  }

  /** Returns one tablet with replicas on nodes 0, 1 and so on. */
  private static TabletLayout createLayout(ReplicaState... states) {
    List<Replica> replicas =
        IntStream.range(0, states.length)
            .mapToObj(index -> new Replica(10L + index, index, states[index]))
            .toList();
    return new TabletLayout(1, 3, List.of(new Tablet(9, replicas)));
  }
}
