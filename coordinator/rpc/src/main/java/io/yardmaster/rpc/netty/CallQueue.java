package io.yardmaster.rpc.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The pending calls of one traffic class to one address, with their timeouts and their byte limit.
 *
 * <p>{@link #submitCall} and {@link #openConnection} are thread-safe; all else runs on one event
 * loop. Callers only enqueue, and the loop serializes whatever has gathered and sends it with one
 * system call. A request is serialized only while its call is pending, so its buffers may be reused
 * after completion.
 *
 * @param <F> a reply frame
 */
final class CallQueue<F> implements ClientChannel.Listener {
  private final String address;
  private final ClientProtocol<F> protocol;
  private final EventLoop eventLoop;
  private final long maxQueuedBytes;
  private final ClientChannel clientChannel;

  private final Queue<PendingCall<?>> submittedCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean admissionScheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();

  private final SequencedSet<PendingCall<?>> unsentCalls = new LinkedHashSet<>();
  private final Map<Long, PendingCall<?>> sentCalls = new HashMap<>();
  private long lastCallId;

  CallQueue(Connector connector, ClientProtocol<F> protocol, long maxQueuedBytes) {
    this.address = connector.address();
    this.protocol = protocol;
    this.eventLoop = connector.eventLoop();
    this.maxQueuedBytes = maxQueuedBytes;
    this.clientChannel = new ClientChannel(connector, protocol, this);
  }

  void openConnection() {
    if (clientChannel.isClosed() && !eventLoop.isShuttingDown()) {
      eventLoop.execute(clientChannel::requestWrite);
    }
  }

  <R> CompletableFuture<R> submitCall(Call<F, R> call, Duration timeout) {
    int requestBytes = call.getRequestBytes();
    if (requestBytes > protocol.getMaxFrameBytes()) {
      return refuseCall(
          Reason.REQUEST_TOO_LARGE,
          "requestBytes=%d exceeds maxFrameBytes=%d"
              .formatted(requestBytes, protocol.getMaxFrameBytes()));
    }
    long previousBytes = queuedBytes.getAndAdd(requestBytes);
    if (previousBytes > 0 && previousBytes + requestBytes > maxQueuedBytes) {
      queuedBytes.addAndGet(-requestBytes);
      return refuseCall(
          Reason.OVERLOADED,
          "queuedBytes=%d + requestBytes=%d exceeds maxQueuedBytes=%d, which rpc_max_queued_bytes sets"
              .formatted(previousBytes, requestBytes, maxQueuedBytes));
    }
    PendingCall<R> pendingCall = new PendingCall<>(call, timeout);
    submittedCalls.add(pendingCall);
    try {
      if (!admissionScheduled.getAndSet(true)) {
        eventLoop.execute(this::admitCalls);
      }
    } catch (RejectedExecutionException e) {
      admissionScheduled.set(false);
      for (PendingCall<?> rejected; (rejected = submittedCalls.poll()) != null; ) {
        rejected.result.completeExceptionally(
            createFailure(Reason.UNREACHABLE, "the transport is closed"));
      }
    }
    return pendingCall.result;
  }

  private void admitCalls() {
    admissionScheduled.set(false);
    for (PendingCall<?> call; (call = submittedCalls.poll()) != null; ) {
      call.startTimer();
      unsentCalls.add(call);
    }
    if (!unsentCalls.isEmpty()) {
      clientChannel.requestWrite();
    }
  }

  @Override
  public void onWritable(Channel channel) {
    while (!unsentCalls.isEmpty() && channel.isWritable()) {
      PendingCall<?> pendingCall = unsentCalls.removeFirst();
      queuedBytes.addAndGet(-pendingCall.call.getRequestBytes());
      pendingCall.callId = ++lastCallId;
      sentCalls.put(lastCallId, pendingCall);
      channel.write(
          pendingCall.call.encodeRequest(channel.alloc(), lastCallId), channel.voidPromise());
    }
    channel.flush();
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    F reply = protocol.decodeReply(frame);
    PendingCall<?> call = sentCalls.remove(protocol.getCallId(reply));
    if (call != null) {
      call.complete(reply);
    }
  }

  @Override
  public void onDisconnected(String cause) {
    failCalls(sentCalls.values(), createFailure(Reason.CONNECTION_LOST, cause));
    failCalls(unsentCalls, createFailure(Reason.UNREACHABLE, cause));
  }

  private void failCalls(Collection<PendingCall<?>> calls, RpcException failure) {
    List.copyOf(calls).forEach(call -> call.fail(failure));
  }

  private <R> CompletableFuture<R> refuseCall(Reason reason, String cause) {
    return CompletableFuture.failedFuture(createFailure(reason, cause));
  }

  private RpcException createFailure(Reason reason, String cause) {
    return new RpcException(reason, "Call to " + address + " failed (" + reason + "): " + cause);
  }

  private final class PendingCall<R> {
    private final Call<F, R> call;
    private final Duration timeout;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable Future<?> timer;
    private long callId;

    PendingCall(Call<F, R> call, Duration timeout) {
      this.call = call;
      this.timeout = timeout;
    }

    void startTimer() {
      timer =
          eventLoop.schedule(
              () ->
                  fail(createFailure(Reason.TIMEOUT, "no reply in " + timeout.toMillis() + " ms")),
              TimeUnit.NANOSECONDS.convert(timeout),
              TimeUnit.NANOSECONDS);
    }

    void complete(F reply) {
      requireNonNull(timer).cancel(false);
      try {
        result.complete(call.decodeResult(reply));
      } catch (IOException e) {
        result.completeExceptionally(createFailure(Reason.REMOTE_FAILURE, "malformed reply: " + e));
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    }

    void fail(RpcException failure) {
      requireNonNull(timer).cancel(false);
      if (unsentCalls.remove(this)) {
        queuedBytes.addAndGet(-call.getRequestBytes());
      } else {
        sentCalls.remove(callId);
      }
      result.completeExceptionally(failure);
    }
  }
}
