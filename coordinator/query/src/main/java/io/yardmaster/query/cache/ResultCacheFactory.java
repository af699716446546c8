package io.yardmaster.query.cache;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import io.yardmaster.query.dispatch.DispatchingTabletScanner;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.delta.DeltaStore;
import io.yardmaster.resultcache.disk.DiskCache;
import io.yardmaster.resultcache.disk.DiskContext;
import io.yardmaster.resultcache.disk.DiskSettings;
import io.yardmaster.resultcache.store.CacheEnvironment;
import io.yardmaster.resultcache.store.ResultCache;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/** Starts the result cache of a query executor, whose dispatcher also runs the cache's scans. */
public interface ResultCacheFactory {
  ResultCache startCache(StageDispatcher dispatcher);

  /**
   * Returns the factory of a coordinator.
   *
   * @param deltaLoop collects the deltas
   * @param buildExecutor has threads that the operating system preempts, so that merging the rows
   *     of a build does not delay queries and loads
   */
  static ResultCacheFactory forCluster(
      ClusterContext cluster,
      Admission admission,
      EventLoop deltaLoop,
      Executor buildExecutor,
      UnaryOperator<DeltaSource> deltaDecorator,
      DiskContext disk) {
    boolean savesEntries =
        cluster.settings().get(DiskSettings.MAX_BYTES) > 0
            && admission.getMemory(MemoryShare.RESULT_CACHE).getLimit() > 0;
    if (!savesEntries) {
      disk.executor().execute(() -> DiskCache.deleteFiles(disk));
    }
    return dispatcher -> {
      EventLoop clock = admission.getClock();
      Executor virtualThreads = Thread::startVirtualThread;
      DeltaSource deltas =
          new DeltaStore(
              cluster,
              admission,
              deltaLoop,
              virtualThreads,
              new DispatchingTabletScanner(dispatcher, cluster.metadata(), clock));
      return ResultCache.start(
          new CacheEnvironment(
              cluster.settings(),
              cluster.meterRegistry(),
              admission,
              cluster.metadata()::getImage,
              deltaDecorator.apply(deltas),
              image ->
                  DispatchingViewScanner.createDetached(dispatcher, clock, image)
                      .withPacing(admission),
              virtualThreads,
              buildExecutor,
              () -> ThreadLocalRandom.current().nextLong(),
              cluster.ownership()::listFormerTables,
              cluster.health()::raiseAlert),
          cluster,
          savesEntries ? disk : null);
    };
  }
}
