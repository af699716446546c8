package io.yardmaster.simulator.workload;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.query.cache.DispatchingViewScanner;
import io.yardmaster.resultcache.store.CacheRead;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.EntryState;
import io.yardmaster.resultcache.store.MaintainedDefinition;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers panels from the production result cache, and compares each answer with the replicas
 * (S13).
 */
record PanelClient(Scheduler scheduler, SimulatedCluster cluster) {
  /**
   * Reads every partition at its version in {@code image}, after a delay in which later ones
   * arrive.
   */
  CompletableFuture<Void> readPanel(
      CoordinatorHost.Services services, MetadataImage image, Table table) {
    Panel panel = Panel.drawPanel(table, scheduler);
    Executor delayed =
        task -> services.clientLoop().schedule(scheduler.drawDuration(0.01, 1_000), task);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (PartitionIndex.Entry entry : table.partitions().getEntries()) {
      Partition partition = image.getPartition(entry.id());
      Optional<Multiset<List<@Nullable Object>>> contents =
          cluster.findContents(partition, WidenedColumn.replaceByReference(table, panel.columns()));
      if (!partition.isEmpty() && contents.isPresent()) {
        reads.add(
            CompletableFuture.completedFuture(partition)
                .thenComposeAsync(_ -> readPartition(services, image, partition, panel), delayed)
                .thenAccept(
                    answer ->
                        services
                            .clientLoop()
                            .execute(() -> checkAnswer(panel, partition, answer, contents.get()))));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }

  /** Takes the steps of a query's thread, without blocking. */
  private static CompletableFuture<Answer> readPartition(
      CoordinatorHost.Services services, MetadataImage image, Partition partition, Panel panel) {
    PartitionTablets tablets =
        new PartitionTablets(
            partition,
            IntArrayList.wrap(Batch.createRowRange(0, partition.layout().getBucketCount())));
    List<ViewLookup> lookups = panel.listCandidates();
    List<List<EntryDefinition>> candidates =
        Lists.transform(
            lookups, lookup -> Lists.transform(lookup.getViews(), MaintainedDefinition::new));

    CacheReader reader =
        services
            .cache()
            .openReader(
                image,
                DispatchingViewScanner.createDetached(
                    services.dispatcher(), services.clientLoop(), image));
    CacheRead hit = reader.findStates(candidates, tablets);
    CacheRead read =
        hit != null ? hit : reader.handleMiss(candidates, tablets, /* awaitsBuild= */ true);
    reader.startBuilds();
    if (read == null) {
      reader.close();
      return CompletableFuture.completedFuture(new Answer.Unavailable());
    }

    return CompletableFuture.allOf(read.states().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> {
              try (reader) {
                Answer answer = computeAnswer(lookups.get(read.candidateIndex()), read);
                if (answer instanceof Answer.Rebuild(List<ViewDefinition> views)) {
                  views.forEach(view -> reader.replaceView(view, tablets));
                }
                return answer;
              }
            },
            services.clientLoop());
  }

  private static Answer computeAnswer(ViewLookup lookup, CacheRead read) {
    List<ViewState> states =
        read.states().stream()
            .flatMap(state -> state.join().stream())
            .map(EntryState::getViewState)
            .toList();
    return states.size() == read.states().size()
        ? lookup.computeAnswer(states, WorkingMemory.UNLIMITED)
        : new Answer.Unavailable();
  }

  private void checkAnswer(
      Panel panel, Partition partition, Answer answer, Multiset<List<@Nullable Object>> contents) {
    if (!(answer instanceof Answer.Rows(Batch batch))) {
      scheduler.incrementCounter("panel: not cached");
      return;
    }

    scheduler.incrementCounter("panel: answered by the cache");
    if (StoredColumns.isWidened(panel.columns().getLast())) {
      scheduler.incrementCounter("panel: read a widened column");
    }
    Multiset<List<@Nullable Object>> rows = LinkedHashMultiset.create();
    IntStream.range(0, batch.getRowCount()).forEach(row -> rows.add(batch.getRow(row)));
    Multiset<List<@Nullable Object>> expectedRows = panel.computeExpectedRows(contents);
    scheduler.checkRule(
        rows.equals(expectedRows),
        Rule.S13,
        "The cache answered a panel of shape=%s for partitionId=%d at version=%d with %s, expected %s",
        panel.shape(),
        partition.id(),
        partition.visibleVersion(),
        rows,
        expectedRows);
  }
}
