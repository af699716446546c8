package io.yardmaster.simulator.workload;

import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.VirtualProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends requests to coordinators, and knows which of them are unanswered. */
final class Client {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final List<PendingRequest> pendingRequests = new ArrayList<>();

  private record PendingRequest(Object description, VirtualProcess process) {}

  Client(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  /**
   * Runs {@code request} on a random coordinator behind a read barrier, as the front ends do. The
   * callback does not run if the coordinator's process dies first.
   */
  <T> void sendRequest(
      Object description,
      BiFunction<CoordinatorHost.Services, MetadataImage, CompletableFuture<T>> request,
      Consumer<T> onSuccess,
      Consumer<YardmasterException> onFailure) {
    CoordinatorHost coordinator = scheduler.drawElement(cluster.getCoordinators());
    CoordinatorHost.Services services = coordinator.getServices();
    EventLoop loop = services.clientLoop();
    long committedIndex = cluster.getCommittedImage().journalIndex();
    PendingRequest pendingRequest = new PendingRequest(description, services.process());
    pendingRequests.add(pendingRequest);
    scheduler.traceEvent("client sends", description, "to", coordinator);
    CompletableFuture.completedFuture(services.context().metadata())
        .thenComposeAsync(MetadataView::awaitReadBarrier, loop)
        .thenComposeAsync(
            image -> {
              scheduler.checkRule(
                  image.journalIndex() >= committedIndex,
                  Rule.S8,
                  "A barrier on %s returned index=%d after index=%d had committed",
                  coordinator,
                  image.journalIndex(),
                  committedIndex);
              return request.apply(services, image);
            },
            loop)
        .whenComplete(
            (result, failure) ->
                loop.execute(
                    () -> {
                      pendingRequests.remove(pendingRequest);
                      scheduler.traceEvent("client's", description, "ends:", result, failure);
                      if (failure == null) {
                        onSuccess.accept(result);
                      } else {
                        onFailure.accept(checkFailure(YardmasterException.from(failure)));
                      }
                    }));
  }

  /**
   * Does not wait for the reply: the coordinator repeats a lost admin request only after minutes.
   */
  void sendAdminRequest(Function<MetadataImage, AdminRequest.Builder> createRequest) {
    sendRequest(
        "admin request",
        (services, image) -> {
          AdminRequest request = createRequest.apply(image).build();
          services
              .context()
              .master()
              .executeAdminRequest(request)
              .thenRun(() -> scheduler.incrementCounter("admin request: " + request.getKindCase()));
          return CompletableFuture.completedFuture(request);
        },
        _ -> {},
        _ -> {});
  }

  boolean wasPurgedByForce(long txnId) {
    return cluster.wasPurgedByForce(txnId);
  }

  /** Describes a request that a living coordinator has not answered. */
  Optional<String> findUnansweredRequest() {
    return pendingRequests.stream()
        .filter(request -> request.process().isAlive())
        .findFirst()
        .map(request -> request.description() + " is unanswered");
  }

  /** Promise 5 allows refusals, but no fault justifies an internal error. */
  private YardmasterException checkFailure(YardmasterException failure) {
    if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
      scheduler.reportException(failure);
    }
    return failure;
  }
}
