package io.yardmaster.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Connects blocking code to the asynchronous services. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}, and throws its failure as a {@link YardmasterException}. */
  @CanIgnoreReturnValue
  public static <T extends @Nullable Object> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw YardmasterException.from(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new YardmasterException(ErrorCode.CANCELLED, "The thread was interrupted", e);
    }
  }
}
