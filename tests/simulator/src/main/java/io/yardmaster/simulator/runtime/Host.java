package io.yardmaster.simulator.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A machine with an address, on which one process after another runs. */
public abstract class Host {
  protected final Scheduler scheduler;
  private final Network network;
  private final String address;
  private VirtualProcess process;

  protected Host(Scheduler scheduler, Network network, String address) {
    this.scheduler = scheduler;
    this.network = network;
    this.address = address;
    process = new VirtualProcess(scheduler);
    process.kill();
  }

  /** Builds the state of a new process from the disk. */
  protected abstract void initializeProcess();

  public final String getAddress() {
    return address;
  }

  /** Returns the latest process, which may be dead. */
  public final VirtualProcess getProcess() {
    return process;
  }

  public final void startIfDead() {
    if (!process.isAlive()) {
      scheduler.traceEvent(address, "starts");
      process = new VirtualProcess(scheduler);
      initializeProcess();
    }
  }

  /** Runs {@code handler} on {@code server} at most once, and fails like the real transport. */
  @CanIgnoreReturnValue
  public final <R> CompletableFuture<R> callHost(
      Host server, Duration timeout, Supplier<CompletableFuture<R>> handler) {
    Call<R> call = new Call<>(server, handler);
    EventLoop.Cancellable timer = call.failAfter(timeout, Reason.TIMEOUT);
    call.result.whenComplete((_, _) -> timer.cancel());
    if (server.equals(this)) {
      handler.get().whenComplete(call::complete);
    } else if (!server.process.isAlive() && network.areConnected(address, server.address)) {
      call.failAfter(network.drawLatency(address, server.address), Reason.UNREACHABLE);
    } else {
      call.sendMessage(address, server.address, call::deliverRequest);
    }
    return call.result;
  }

  @Override
  public final String toString() {
    return address;
  }

  private final class Call<R> {
    private final VirtualProcess caller = process;
    private final Host server;
    private final Supplier<CompletableFuture<R>> handler;
    private final CompletableFuture<R> result = new CompletableFuture<>();

    Call(Host server, Supplier<CompletableFuture<R>> handler) {
      this.server = server;
      this.handler = handler;
    }

    /** A delayed request reaches whichever process has the address by then (O3). */
    void deliverRequest() {
      if (!server.process.isAlive()) {
        failAfter(Duration.ZERO, Reason.CONNECTION_LOST);
      }
      server.process.runTask(
          () ->
              handler
                  .get()
                  .whenComplete(
                      (reply, failure) ->
                          sendMessage(
                              server.address,
                              address,
                              () -> caller.runTask(() -> complete(reply, failure)))));
    }

    void sendMessage(String source, String destination, Runnable delivery) {
      if (!network.trySend(source, destination, delivery) && scheduler.drawBoolean(0.5)) {
        failAfter(scheduler.drawDuration(1, 3_000), Reason.CONNECTION_LOST);
      }
    }

    void complete(R reply, @Nullable Throwable failure) {
      if (failure == null) {
        result.complete(reply);
      } else {
        result.completeExceptionally(failure);
      }
    }

    @CanIgnoreReturnValue
    EventLoop.Cancellable failAfter(Duration delay, Reason reason) {
      return caller.scheduleTask(
          delay,
          () ->
              result.completeExceptionally(
                  new RpcException(reason, reason + " calling " + server)));
    }
  }
}
