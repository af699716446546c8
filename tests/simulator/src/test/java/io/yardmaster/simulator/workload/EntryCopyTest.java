package io.yardmaster.simulator.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.cache.DispatchingViewScanner;
import io.yardmaster.resultcache.store.CacheRead;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.MaintainedDefinition;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.Measure;
import io.yardmaster.resultcache.view.ViewInput;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewPlanner;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cache entries that coordinators copy from each other, without random faults. */
class EntryCopyTest extends ScriptedFixture {
  private MetadataImage image;
  private PartitionTablets tablets;
  private ViewLookup lookup;
  private List<List<EntryDefinition>> candidates;

  @BeforeEach
  void planRowCount() {
    scheduler.runFor(STEP);
    image = cluster.getCommittedImage();
    Partition partition = Iterables.getOnlyElement(image.partitions().values());
    tablets = new PartitionTablets(partition, IntList.of(0));
    Column column = image.getTableOf(partition).definition().getColumns(0).getColumn();
    Measure rowCount = new Measure(PlanNode.Aggregate.Function.COUNT, List.of());
    lookup =
        ViewPlanner.forAggregate(
                ViewInput.ofScan(List.of(column)),
                List.of(),
                List.of(rowCount),
                /* isAppendOnly= */ true)
            .listCandidates(List.of(), List.of())
            .getFirst();
    candidates = List.of(Lists.transform(lookup.getViews(), MaintainedDefinition::new));
  }

  @Test
  void copiesAtTheFirstMissWhatAPeerHasBuilt() {
    scheduler.runFor(Duration.ofMinutes(1));
    var _ = missTwice(cluster.getCoordinators().getFirst().getServices());
    scheduler.runFor(STEP);

    assertAnswersFirstMissWithOneScanInAll();
  }

  @Test
  void buildsAtTheFirstMissJustAfterTheStart() {
    assertAnswersFirstMissWithOneScanInAll();
  }

  private void assertAnswersFirstMissWithOneScanInAll() {
    try (CacheReader reader = openReader(cluster.getCoordinators().getLast().getServices())) {
      var _ = reader.exchangeHistory(candidates.getFirst(), tablets);
      scheduler.runFor(STEP);
      CacheRead read = reader.handleMiss(candidates, tablets, /* awaitsBuild= */ true);
      reader.startBuilds();
      scheduler.runFor(STEP);

      assertHasOneRow(requireNonNull(read));
    }
    assertThat(scheduler.getCounters().count("node call: EXECUTE_FRAGMENT")).isEqualTo(1);
  }

  @Test
  void scansOnceWhenAllCoordinatorsMissInTheSameInstant() {
    List<CacheRead> reads =
        cluster.getCoordinators().stream().map(host -> missTwice(host.getServices())).toList();
    scheduler.runFor(STEP);

    reads.forEach(this::assertHasOneRow);
    assertThat(scheduler.getCounters().count("node call: EXECUTE_FRAGMENT")).isEqualTo(1);
  }

  private void assertHasOneRow(CacheRead read) {
    assertThat(read.states().getFirst()).isDone();
    ViewState state = read.states().getFirst().join().orElseThrow().getViewState();
    assertThat(
            ((Answer.Rows) lookup.computeAnswer(List.of(state), WorkingMemory.UNLIMITED))
                .rows()
                .getRow(0))
        .containsExactly(1L);
  }

  private CacheReader openReader(CoordinatorHost.Services services) {
    return services
        .cache()
        .openReader(
            image,
            DispatchingViewScanner.createDetached(
                services.dispatcher(), services.clientLoop(), image));
  }

  /** A view is built at its second miss. */
  private CacheRead missTwice(CoordinatorHost.Services services) {
    try (CacheReader first = openReader(services);
        CacheReader second = openReader(services)) {
      assertThat(first.handleMiss(candidates, tablets, /* awaitsBuild= */ true)).isNull();
      CacheRead read = second.handleMiss(candidates, tablets, /* awaitsBuild= */ true);
      second.startBuilds();
      return requireNonNull(read);
    }
  }
}
