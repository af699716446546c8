package io.yardmaster.query.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.common.EventLoop;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.query.dispatch.FragmentTemplate;
import java.time.Duration;

/**
 * Tells the times inside expressions that stay the same from those that come from a clock, whose
 * views would serve for a second. Their values cannot: a threshold of 1 GiB is also a Unix time.
 * Thread-safe.
 */
public final class ConstantTimes {

  private static final Duration MIN_AGE = Duration.ofMinutes(1);
  private static final int MAX_TIME_COUNT = 10_000;

  private record Key(long stageShape, Expr.Constant time) {}

  private final EventLoop clock;
  private final Cache<Key, Long> firstUseNanos =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TIME_COUNT).build();

  public ConstantTimes(EventLoop clock) {
    this.clock = clock;
  }

  /**
   * Records a run of {@code template}, and returns whether it has had {@code time} for a minute.
   */
  public boolean isConstant(FragmentTemplate template, Expr.Constant time) {
    long nowNanos = clock.nanoTime();
    return nowNanos - firstUseNanos.get(new Key(template.computeShape(), time), _ -> nowNanos)
        >= MIN_AGE.toNanos();
  }
}
