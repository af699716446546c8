package io.yardmaster.master.transaction;

import io.yardmaster.common.EventLoop;
import io.yardmaster.master.context.MasterContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The callers that wait for transactions to become visible, each with its own timeout. */
final class VisibilityWaiters {
  private final MasterContext masterContext;
  private final Long2ObjectMap<Map<Consumer<Boolean>, EventLoop.Cancellable>> timersByTxnId =
      new Long2ObjectOpenHashMap<>();

  VisibilityWaiters(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  void addWaiter(long txnId, Duration timeout, Consumer<Boolean> callback) {
    Map<Consumer<Boolean>, EventLoop.Cancellable> timers =
        timersByTxnId.computeIfAbsent(txnId, _ -> new LinkedHashMap<>());
    timers.put(
        callback,
        masterContext.schedule(
            timeout,
            () -> {
              timers.remove(callback);
              if (timers.isEmpty()) {
                timersByTxnId.remove(txnId);
              }
              callback.accept(false);
            }));
  }

  void notifyVisible(long txnId) {
    Map<Consumer<Boolean>, EventLoop.Cancellable> timers = timersByTxnId.remove(txnId);
    if (timers != null) {
      timers.forEach(
          (callback, timer) -> {
            timer.cancel();
            callback.accept(true);
          });
    }
  }
}
