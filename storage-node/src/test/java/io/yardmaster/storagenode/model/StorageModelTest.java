package io.yardmaster.storagenode.model;

import static io.yardmaster.storagenode.harness.Polling.sleepFor;
import static io.yardmaster.storagenode.harness.TestMessages.createCloneRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createDeleteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static io.yardmaster.storagenode.harness.TestMessages.defineOtherReplica;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.compaction.Compactor;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.rowset.Deletion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One tablet on two nodes, which receive writes in pieces, miss some, publish out of order,
 * compact, clone and restart. The seed fixes the operations, but not their timing against
 * compaction.
 */
class StorageModelTest {
  private static final int STEP_COUNT = 150;
  private static final List<KeyModel> KEY_MODELS =
      List.of(KeyModel.DUPLICATE, KeyModel.UNIQUE, KeyModel.AGGREGATE);

  /** A replica, with the versions that it has staged and that the test has yet to publish. */
  private record Member(
      TestNode node,
      ReplicaDefinition replica,
      boolean keepsStaleRowsets,
      List<Integer> stagedVersions) {
    ProtocolClient client() {
      return node.getClient();
    }

    long fetchContiguousVersion() {
      return client().getReplica(replica).getContiguousVersion();
    }
  }

  @AutoClose private final TestNode retainingNode = startNode("1d");
  @AutoClose private final TestNode forgettingNode = startNode("1ms");

  private final Map<Integer, Write> writes = new HashMap<>();
  private final Map<Long, List<List<Object>>> expectedContents =
      new HashMap<>(Map.of(1L, List.of()));
  private Random random;
  private WriteGenerator generator;
  private NaiveTablet model;
  private List<Member> members;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("model.seeds", 3));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void servesTheContentsOfTheModelAtEveryReadableVersion(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    generator = new WriteGenerator(random, KEY_MODELS.get((int) (seed % KEY_MODELS.size())));
    model = new NaiveTablet(generator.getSchema(), generator.getColumns());
    ReplicaDefinition replica = retainingNode.getClient().createReplica(generator.getSchema());
    members =
        List.of(
            new Member(retainingNode, replica, true, new ArrayList<>()),
            new Member(
                forgettingNode,
                forgettingNode.getClient().createReplica(defineOtherReplica(replica)),
                false,
                new ArrayList<>()));
    // One member receives every write; the other one misses some, and clones them.
    int completeIndex = random.nextInt(2);
    Member complete = members.get(completeIndex);
    Member lagging = members.get(1 - completeIndex);

    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(complete, lagging);
    }

    members.forEach(member -> publishVersions(member, Integer.MAX_VALUE));
    cloneReplica(complete, lagging);
    for (Member member : members) {
      assertThat(member.fetchContiguousVersion()).isEqualTo(expectedContents.size());
      for (long version : expectedContents.keySet()) {
        boolean mustBeReadable =
            version == expectedContents.size()
                || (member.equals(complete) && member.keepsStaleRowsets());
        assertThat(verifyVersion(member, version) || !mustBeReadable)
            .as("version %d is readable", version)
            .isTrue();
      }
    }
  }

  private void runStep(Member complete, Member lagging) {
    Member member = members.get(random.nextInt(2));
    int choice = random.nextInt(100);
    if (choice < 40) {
      stageNextVersion(random.nextInt(6) == 0 ? List.of(complete) : members);
    } else if (choice < 70) {
      publishVersions(member, random.nextInt(1, 6));
    } else if (choice < 77) {
      member
          .client()
          .execute(
              createLimitRequest(member.replica(), expectedContents.size() - random.nextLong(3)));
      sleepFor(Compactor.ROUND_INTERVAL);
    } else if (choice < 81) {
      cloneReplica(complete, lagging);
    } else if (choice < 84) {
      member.node().restart();
    } else {
      verifyVersion(member, member.fetchContiguousVersion());
      verifyVersion(member, 1 + (long) (random.nextDouble() * member.fetchContiguousVersion()));
    }
  }

  private void stageNextVersion(List<Member> targets) {
    int version = expectedContents.size() + 1;
    Write write = generator.drawWrite();
    writes.put(version, write);
    model.applyWrite(write);
    expectedContents.put((long) version, model.getContents());
    for (Member member : targets) {
      if (write.conditions().isEmpty()) {
        writeInPieces(member, write);
      } else {
        member
            .client()
            .execute(createDeleteRequest(write.txnId(), member.replica(), write.conditions()));
      }
      member.stagedVersions().add(version);
    }
  }

  private void writeInPieces(Member member, Write write) {
    int pieceCount = random.nextInt(4) == 0 ? random.nextInt(1, 14) : 1;
    int rowCount = write.rows().size();
    for (int piece = 0; piece < pieceCount; piece++) {
      List<List<Object>> rows =
          write.rows().subList(rowCount * piece / pieceCount, rowCount * (piece + 1) / pieceCount);
      WriteItem.Builder item =
          createItem(member.replica(), write.columns(), rows)
              .setSequence(piece)
              .setLast(piece == pieceCount - 1)
              .setTotalRowCount(rowCount);
      Request.Builder request = createWriteRequest(write.txnId(), write.columns(), item);
      request.getWriteRowsBuilder().setPartial(write.partial());
      member.client().execute(request);
    }
  }

  private void publishVersions(Member member, int maxCount) {
    List<Integer> staged = member.stagedVersions();
    for (int count = 0; count < maxCount && !staged.isEmpty(); count++) {
      int version = staged.remove(/* index */ random.nextInt(staged.size()));
      member
          .client()
          .execute(createPublishRequest(member.replica(), writes.get(version).txnId(), version));
    }
  }

  private static void cloneReplica(Member source, Member destination) {
    long version = source.fetchContiguousVersion();
    destination
        .client()
        .execute(
            createCloneRequest(destination.replica(), version, source.node(), source.replica()));
    assertThat(destination.fetchContiguousVersion()).isGreaterThanOrEqualTo(version);
  }

  /** Compares a scan of some columns and a scan with a predicate. Returns false if unreadable. */
  private boolean verifyVersion(Member member, long version) {
    List<Column> shuffled = new ArrayList<>(generator.getColumns());
    Collections.shuffle(shuffled, random);
    verifyScan(member, version, shuffled, generator.drawScanConditions());
    return verifyScan(
        member,
        version,
        shuffled.subList(0, Math.min(shuffled.size(), random.nextInt(2 * shuffled.size()))),
        List.of());
  }

  private boolean verifyScan(
      Member member, long version, List<Column> columns, List<DeleteCondition> conditions) {
    PlanNode.Scan.Builder scan = PlanNode.Scan.newBuilder().addAllColumns(columns);
    if (!conditions.isEmpty()) {
      scan.setPredicate(
          ExpressionCodec.encode(
              new Deletion(DeletePredicate.newBuilder().addAllConditions(conditions).build())
                  .toExpression(columns::indexOf)));
    }
    Optional<List<List<Object>>> actual = member.client().findRows(member.replica(), version, scan);
    List<Integer> indexes = columns.stream().map(generator.getColumns()::indexOf).toList();
    actual.ifPresent(
        rows -> {
          Map<List<Object>, Integer> surplusCounts = new HashMap<>();
          rows.forEach(
              row -> surplusCounts.merge(NaiveTablet.normalizeZeros(row), 1, Integer::sum));
          expectedContents.get(version).stream()
              .filter(row -> NaiveTablet.satisfiesAll(row, generator.getColumns(), conditions))
              .forEach(
                  row ->
                      surplusCounts.merge(
                          NaiveTablet.normalizeZeros(indexes.stream().map(row::get).toList()),
                          -1,
                          Integer::sum));
          assertThat(
                  surplusCounts.entrySet().stream()
                      .filter(entry -> entry.getValue() != 0)
                      .limit(10))
              .as("rows that differ at version %d", version)
              .isEmpty();
        });
    return actual.isPresent();
  }

  private static TestNode startNode(String retention) {
    return TestNode.start(
        "replica_compaction_rate=0",
        "node_compaction_rate=0",
        "stale_rowset_retention=" + retention);
  }
}
