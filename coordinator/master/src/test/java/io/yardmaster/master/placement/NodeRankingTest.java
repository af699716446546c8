package io.yardmaster.master.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.heat.NodeLoads;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NodeRankingTest {
  private static final double REPLICA_LOAD = 0.05;

  @Test
  void hotReplicasEvenOutTheLoadsOfNodesOnTheirOwnHosts() {
    List<StorageNode> nodes =
        LongStream.rangeClosed(1, 10)
            .mapToObj(
                id -> StorageNode.newBuilder().setId(id).setAddress("host" + id + ":1").build())
            .toList();
    NodeLoads loads = new NodeLoads(MetadataImage.EMPTY, HeatMap.EMPTY, nodes);
    nodes.subList(0, 5).forEach(node -> loads.addLoad(node.getId(), 0.2));
    NodeRanking ranking = NodeRanking.ofPlacementCosts(nodes, loads, new SplittableRandom(1));

    for (int replica = 0; replica < 40; replica++) {
      loads.addLoad(
          ranking.chooseNode(List.of(), REPLICA_LOAD).orElseThrow().getId(), REPLICA_LOAD);
    }

    assertThat(nodes)
        .allSatisfy(node -> assertThat(loads.getLoad(node.getId())).isCloseTo(0.3, within(0.06)));
  }
}
