package io.yardmaster.sql;

import com.google.common.base.Throwables;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Runs a recursive pass over a statement. A virtual thread cannot pause with a stack of more than
 * half a G1 region, which can be 512 KiB, and throws {@link StackOverflowError} instead.
 */
public final class DeepRecursion {
  private DeepRecursion() {}

  /** Repeats {@code pass} on a platform thread if needed, so it must have no lasting effect. */
  public static <T> T runPass(Supplier<T> pass) {
    try {
      return pass.get();
    } catch (StackOverflowError _) {
      if (!Thread.currentThread().isVirtual()) {
        throw createDepthError();
      }
      return runOnPlatformThread(pass);
    }
  }

  /** Each text is within its limits, but the depths of nested views add up. */
  public static YardmasterException createDepthError() {
    return new YardmasterException(
        ErrorCode.LIMIT_EXCEEDED,
        "Statement is too complex: it is nested too deeply once expanded");
  }

  /** The pass itself checks the request's deadline and cancellation. */
  private static <T> T runOnPlatformThread(Supplier<T> pass) {
    Optional<RequestControl> control = RequestControl.findCurrent();
    try {
      return CompletableFuture.supplyAsync(
              () ->
                  control.isPresent()
                      ? control.get().callAsCurrent(() -> runPass(pass))
                      : runPass(pass),
              Thread.ofPlatform().name("deep-recursion").daemon()::start)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() != null) {
        Throwables.throwIfUnchecked(e.getCause());
      }
      throw e;
    }
  }
}
