package io.yardmaster.storagenode.query;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.runtime.NodeLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan, from admission until its last pages are fetched or it fails.
 * Thread-safe.
 *
 * <p>At most one thread, the <i>producer</i>, runs the operators, and does so without the lock.
 * When a stream is full the producer returns instead of waiting, and the fetch that makes room
 * starts a new one. A paused fragment therefore holds no thread, and a connection's reader may be a
 * producer.
 */
final class Fragment {
  /** Learns once that a fragment no longer needs its slot. */
  interface EndListener {
    void handleEnd(FragmentId id, @Nullable RequestException failure);
  }

  private final FragmentId id;
  private final long startNanos = System.nanoTime();
  private final long timeoutMillis;
  private final MemoryPool memory;
  private final OutputEncoder encoder;
  private final Executor executor;
  private final EndListener endListener;

  // Guarded by this.
  private final OutputBuffers buffers;
  private @Nullable PlanExecution execution;
  private @Nullable RequestException failure;

  /** Whether there is a producer. The thread that calls {@link #open} is the first. */
  private boolean producing = true;

  private volatile boolean ended;

  /** Throws INVALID_ARGUMENT for any fault of {@code request} outside its plan. */
  Fragment(
      ExecuteFragmentRequest request,
      MemoryPool queryMemory,
      Executor executor,
      EndListener endListener) {
    RequestException.checkAtLeast("timeout_millis", request.getTimeoutMillis(), 1);
    RequestException.checkAtLeast("memory_limit_bytes", request.getMemoryLimitBytes(), 0);
    RequestException.checkAtLeast("output_buffer_bytes", request.getOutputBufferBytes(), 0);
    this.executor = executor;
    this.endListener = endListener;
    id = new FragmentId(request.getQueryId(), request.getFragmentId());
    timeoutMillis = request.getTimeoutMillis();
    memory =
        request.getMemoryLimitBytes() == 0
            ? queryMemory
            : queryMemory.createChild("memory_limit_bytes", request.getMemoryLimitBytes());
    encoder = new OutputEncoder(request.getOutput());
    if (request.getInlineFirstPage() && encoder.getStreamCount() != 1) {
      throw EngineException.invalidArgument(
          "inline_first_page needs one stream, but stream_count=" + encoder.getStreamCount());
    }
    buffers = new OutputBuffers(encoder.getStreamCount(), request.getOutputBufferBytes(), memory);
  }

  FragmentId getId() {
    return id;
  }

  MemoryPool getMemory() {
    return memory;
  }

  /** Returns true from a successful {@link #open} on, unless the fragment fails. */
  synchronized boolean isHealthy() {
    return execution != null && failure == null;
  }

  /** Returns the failure, or null if the caller must now run {@link #produceOutput}. */
  @Nullable RequestException open(Plan plan, ExpressionCompiler compiler, SourceFactory sources) {
    try {
      PlanExecution opened =
          PlanExecution.open(
              plan,
              new ExecutionContext(
                  compiler, sources, memory, this::checkNotEnded, System::nanoTime));
      synchronized (this) {
        execution = opened;
      }
      encoder.checkTypes(opened.getTypes());
    } catch (RuntimeException | StackOverflowError e) {
      fail(convertFailure(e));
    }
    synchronized (this) {
      if (failure != null) {
        stopProducing();
      }
      return failure;
    }
  }

  /** Runs the operators until the plan ends or a stream is full. It throws nothing. */
  void produceOutput() {
    try {
      for (PlanExecution plan = continueProducing(); plan != null; plan = continueProducing()) {
        addOutput(encoder.encodeNext(plan), plan);
      }
    } catch (RuntimeException | StackOverflowError e) {
      synchronized (this) {
        // In this order the failure is known to the operators, and their memory is free before
        // any consumer can react.
        RequestException cause = convertFailure(e);
        failure = ended ? failure : cause;
        closeOperators();
        fail(cause);
      }
    }
  }

  /** The result fails only with a {@link RequestException}. Its callbacks must not block. */
  synchronized CompletableFuture<FragmentReply> fetchPage(FetchPageRequest request) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<FragmentReply> reply = buffers.addFetch(request);
    deliverPages();
    if (!producing && !ended && buffers.needsBatches()) {
      producing = true;
      executor.execute(this::produceOutput);
    }
    return reply;
  }

  void checkTimeout(long nowNanos) {
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) >= timeoutMillis) {
      fail(Status.TIMEOUT, "The fragment exceeded timeout_millis=" + timeoutMillis);
    }
  }

  void fail(Status status, String reason) {
    fail(new RequestException(status, reason + ": " + id));
  }

  /** Does nothing if the fragment has ended. A producer stops at its next batch. */
  synchronized void fail(RequestException cause) {
    if (!ended) {
      failure = cause;
      end();
    }
  }

  /** Throws if nobody needs further output. */
  void checkNotEnded() {
    if (ended) {
      throw new RequestException(Status.CANCELLED, "The fragment has ended: " + id);
    }
  }

  /** Returns the operators, or null after the calling thread has ceased to be the producer. */
  private synchronized @Nullable PlanExecution continueProducing() {
    if (!ended && buffers.needsBatches()) {
      return execution;
    }
    stopProducing();
    return null;
  }

  private synchronized void addOutput(
      OutputEncoder.@Nullable EncodedOutput output, PlanExecution plan) {
    checkNotEnded();
    if (output == null) {
      buffers.finishStreams(plan.getStatistics());
    } else {
      buffers.addBatches(output);
    }
    deliverPages();
  }

  private void deliverPages() {
    List<Runnable> deliveries = buffers.takeReadyPages();
    if (!ended && buffers.areAllStreamsDone()) {
      end(); // Q5: a consumer that has the last page finds the slot free.
    }
    deliveries.forEach(Runnable::run);
  }

  private void end() {
    ended = true;
    if (!producing) {
      closeOperators();
    }
    endListener.handleEnd(id, failure);
    buffers.discardStreams(
        failure != null
            ? failure
            : new RequestException(Status.FRAGMENT_NOT_FOUND, "The fragment has ended"));
  }

  private void stopProducing() {
    producing = false;
    if (ended) {
      closeOperators();
    }
  }

  private void closeOperators() {
    if (execution != null) {
      execution.close();
    }
  }

  private RequestException convertFailure(Throwable cause) {
    return switch (cause) {
      case RequestException refusal -> refusal;
      case EngineException e ->
          new RequestException(e.getStatus(), "%.4000s".formatted(e.getMessage()));
      case StackOverflowError _ ->
          new RequestException(
              Status.EVALUATION_ERROR, "The fragment is nested too deeply for the thread's stack");
      default -> {
        NodeLog.logFailure("Failed in the fragment with " + id, cause);
        yield new RequestException(Status.INTERNAL_ERROR, cause.toString());
      }
    };
  }
}
