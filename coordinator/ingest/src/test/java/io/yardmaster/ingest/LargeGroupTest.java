package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.ChangeListener;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads of several MiB into a single tablet, whose group is larger than a frame. */
class LargeGroupTest {
  /** 6.4 MB. */
  private static final int ROW_COUNT = 400_000;

  private static final int LOAD_COUNT = 4;

  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final Table table = cluster.master.createTable(1, 1, cluster.random);

  @Test
  void writesOneTransactionInArrivalOrderWithinFrameLimit() {
    List<WriteRowsRequest> writes = new ArrayList<>();
    cluster.nodes.getFirst().writeListener = writes::add;

    List<CompletableFuture<LoadResult>> results =
        IntStream.range(0, LOAD_COUNT).mapToObj(this::submitLoad).toList();
    cluster.loop.advanceMillis(1_000);

    assertThat(results).allMatch(result -> !result.resultNow().duplicate());
    assertThat(cluster.master.acceptedCommits)
        .extracting(Commit::getLabelsCount)
        .containsExactly(LOAD_COUNT);
    assertThat(writes).allMatch(write -> write.getSerializedSize() < Frames.MAX_FRAME_BYTES);
    long[] writtenIds =
        writes.stream()
            .flatMap(write -> write.getItemsList().stream())
            .filter(item -> item.hasBatch())
            .map(item -> BatchCodec.decode(item.getBatch(), List.of(Types.BIGINT, Types.BIGINT)))
            .flatMapToLong(
                rows -> Arrays.stream(rows.getColumn(1).getSlots(), 0, rows.getRowCount()))
            .toArray();
    assertThat(Arrays.mismatch(writtenIds, LongStream.range(0, LOAD_COUNT * ROW_COUNT).toArray()))
        .isEqualTo(-1);
  }

  @Test
  void repeatsRefusedGroupAsOneVersion() {
    List<Long> txnIds = new ArrayList<>();
    for (FakeNode node : cluster.nodes) {
      node.writeListener =
          write -> {
            txnIds.add(write.getTxnId());
            node.maxRowsetCount = write.getTxnId() == txnIds.getFirst() ? 1 : 1_000;
          };
    }

    List<CompletableFuture<LoadResult>> results =
        IntStream.range(0, LOAD_COUNT).mapToObj(this::submitLoad).toList();
    cluster.loop.advanceMillis(30_000);

    assertThat(results).allMatch(result -> result.resultNow().txnId() != txnIds.getFirst());
    assertThat(cluster.master.acceptedCommits)
        .extracting(Commit::getLabelsCount)
        .containsExactly(LOAD_COUNT);
  }

  @Test
  void tellsChangeListenersAllRowsInOrderedPartsThatFitPeerCall() {
    List<WrittenChunk.Rows> parts = new ArrayList<>();
    cluster
        .contexts
        .getFirst()
        .changes()
        .addListener(
            new ChangeListener() {
              @Override
              public void onWrite(List<WrittenChunk> chunks) {
                chunks.forEach(chunk -> parts.add((WrittenChunk.Rows) chunk));
              }
            });

    var _ = List.of(submitLoad(0), submitLoad(1));
    cluster.loop.advanceMillis(1_000);

    assertThat(parts).allMatch(part -> part.retainedBytes() <= 4 << 20);
    assertThat(parts).extracting(WrittenChunk.Rows::chunkIndex).isSorted().doesNotHaveDuplicates();
    assertThat(parts.stream().mapToLong(part -> part.batch().getRowCount()).sum())
        .isEqualTo(2 * ROW_COUNT);
  }

  /** The tables get 6 loads of 1 MiB a second, of which the nodes can write 2. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void overloadedNodesSpendMostOfTheirTimeOnLoadsThatSucceed(int tableCount) {
    cluster.nodes.forEach(node -> node.mebibytesPerSecond = 2);
    List<Table> tables =
        Stream.generate(() -> cluster.master.createTable(1, 1, cluster.random))
            .limit(tableCount)
            .toList();
    int seconds = 150;
    List<CompletableFuture<LoadResult>> results = new ArrayList<>();

    for (int index = 0; index < 6 * seconds; index++) {
      results.add(submitLoad(tables.get(index % tableCount), /* firstId= */ 0, 1 << 16));
      cluster.loop.advanceMillis(1_000 / 6);
    }

    assertThat(results.stream().filter(result -> result.state() == Future.State.SUCCESS).count())
        .isGreaterThan(2 * seconds * 3 / 4);
  }

  /** Other tables or queries can cause such latency, which smaller groups would not shorten. */
  @Test
  void keepsItsThroughputWhileEveryWriteTakesSeconds() {
    cluster.nodes.forEach(node -> node.replyDelayMillis = 4_500);
    List<CompletableFuture<LoadResult>> results = new ArrayList<>();

    for (int index = 0; index < 120; index++) {
      results.add(submitLoad(table, /* firstId= */ 0, 1 << 16));
      cluster.loop.advanceMillis(500);
    }
    cluster.loop.advanceMillis(15_000);

    assertThat(results)
        .filteredOn(result -> result.state() == Future.State.SUCCESS)
        .hasSameSizeAs(results);
  }

  private CompletableFuture<LoadResult> submitLoad(int index) {
    return submitLoad(table, (long) index * ROW_COUNT, ROW_COUNT);
  }

  private CompletableFuture<LoadResult> submitLoad(Table target, long firstId, int rowCount) {
    try (Load load =
        cluster.getService(0).beginLoad(LoadRequest.builder(target, "loader").build())) {
      load.appendRows(
          Batch.of(
              rowCount,
              Vector.wrap(Types.BIGINT, new long[rowCount]),
              Vector.wrap(Types.BIGINT, LongStream.range(firstId, firstId + rowCount).toArray())));
      load.setConcurrentArrivals(true);
      return load.commit();
    } catch (YardmasterException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }
}
