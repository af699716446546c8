package io.yardmaster.simulator.workload;

import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.workload.ClientHistory.Attempt;
import io.yardmaster.simulator.workload.ClientHistory.LabeledLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Sends plain, streaming, two-phase and read-modify-write loads, and repeats their labels. */
record LoadClient(
    Scheduler scheduler,
    Client client,
    ClientHistory history,
    Duration precommitTimeout,
    boolean loadsSinglePartitions) {
  private static final String USER = "root";
  private static final int MAX_ROW_COUNT = 5;
  private static final int SHARED_KEY_COUNT = 2;
  private static final double STREAMING_SHARE = 0.1;

  record Precommit(LabeledLoad load, long txnId) {}

  /** Sends a new label once or several times, whatever the replies, as senders with timeouts do. */
  void sendRandomLoad(String tableName) {
    LabeledLoad load = history.addLoad(scheduler.drawBoolean(0.15));
    boolean conditional = !load.twoPhase && scheduler.drawBoolean(0.05);
    Runnable attempt =
        () ->
            sendAttempt(
                load, tableName, conditional, scheduler.drawBoolean(STREAMING_SHARE), _ -> {});
    if (conditional && scheduler.drawBoolean(0.5)) {
      // Like an UPDATE that has lost to other commits.
      client.sendAdminRequest(
          image ->
              AdminRequest.newBuilder()
                  .setHoldCommitsTableId(
                      image.catalog().getTable(Tables.DATABASE, tableName).id()));
      scheduler.schedule(scheduler.drawDuration(1, 3_000), attempt);
    } else {
      attempt.run();
    }
    while (scheduler.drawBoolean(0.3)) {
      scheduler.schedule(scheduler.drawDuration(0.1, 3_000), attempt);
    }
  }

  /** Pre-commits several loads, and sends their second phases together, some of them repeatedly. */
  void sendCheckpoint(String tableName, int loadCount) {
    List<Precommit> precommits = new ArrayList<>();
    for (int i = 0; i < loadCount; i++) {
      sendPrecommit(tableName, Duration.ZERO, precommits::add);
    }
    scheduler.schedule(
        scheduler.drawDuration(50, 2_000),
        () -> {
          for (Precommit precommit : precommits) {
            do {
              scheduler.schedule(
                  scheduler.drawDuration(0.1, 20),
                  () -> sendSecondPhase(precommit, scheduler.drawBoolean(0.85), _ -> {}));
            } while (scheduler.drawBoolean(0.3));
          }
        });
  }

  /** Sends one plain load, and reports whether it became visible. */
  void sendProbe(String tableName, Consumer<Boolean> callback) {
    sendAttempt(
        history.addLoad(false),
        tableName,
        /* conditional= */ false,
        /* streaming= */ false,
        callback);
  }

  /** Sends a two-phase load, and reports it if it was pre-committed. */
  void sendPrecommit(String tableName, Duration minTimeout, Consumer<Precommit> callback) {
    Attempt attempt = history.addAttempt(history.addLoad(/* twoPhase= */ true));
    client.sendRequest(
        attempt,
        (services, image) ->
            runLoad(
                services.loads(),
                LoadRequest.builder(image.catalog().getTable(Tables.DATABASE, tableName), USER)
                    .setLabel(attempt.load.label)
                    .setTwoPhase(true)
                    .setMinPrecommitTimeout(minTimeout)
                    .build(),
                attempt),
        result -> callback.accept(new Precommit(attempt.load, result.txnId())),
        _ -> {});
  }

  /** Commits, and aborts instead if the commit is refused, which requires {@code isLost}. */
  void finishPrecommit(Precommit precommit, boolean isLost) {
    sendSecondPhase(
        precommit,
        /* commit= */ true,
        result -> {
          scheduler.checkRule(
              result.success() || isLost,
              Rule.S5,
              "The commit of txnId=%d failed although each tablet has a copy: %s",
              precommit.txnId(),
              result);
          if (!result.success()) {
            scheduler.incrementCounter("second phase: every copy lost");
            sendSecondPhase(precommit, /* commit= */ false, _ -> {});
          }
        });
  }

  private void sendAttempt(
      LabeledLoad load,
      String tableName,
      boolean conditional,
      boolean streaming,
      Consumer<Boolean> callback) {
    Attempt attempt = history.addAttempt(load);
    client.sendRequest(
        attempt,
        (services, image) -> {
          Table table = image.catalog().getTable(Tables.DATABASE, tableName);
          LoadRequest request =
              LoadRequest.builder(table, USER)
                  .setLabel(load.label)
                  .setTwoPhase(load.twoPhase)
                  .setReadVersions(conditional ? listVisibleVersions(image, table) : List.of())
                  .build();
          return streaming
              ? new StreamingLoad(scheduler, services, request).loadRows(createRows(table, attempt))
              : runLoad(services.loads(), request, attempt);
        },
        result -> {
          recordResult(attempt, result);
          callback.accept(result.state() == TransactionState.VISIBLE);
        },
        failure -> {
          scheduler.incrementCounter("load: " + failure.getCode());
          if (failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
            history.recordRefusal(attempt);
          }
          callback.accept(false);
        });
  }

  private CompletableFuture<LoadResult> runLoad(
      LoadService service, LoadRequest request, Attempt attempt) {
    try (Load load = service.beginLoad(request)) {
      return load.endIfLabelTaken()
          .orElseGet(
              () -> {
                load.appendRows(createRows(request.table(), attempt));
                load.setConcurrentArrivals(request.label().hashCode() % 2 == 0);
                return load.commit();
              });
    }
  }

  private Batch createRows(Table table, Attempt attempt) {
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    for (int remaining = loadsSinglePartitions ? 0 : scheduler.getRandom().nextInt(MAX_ROW_COUNT);
        remaining >= 0;
        remaining--) {
      PartitionIndex.Entry partition = scheduler.drawElement(table.partitions().getEntries());
      long value = history.addRow(attempt, partition.id());
      rows.appendValues(Tables.getKey(partition), value, value);
      if (table.definition().getKeyModel() == KeyModel.UNIQUE && scheduler.drawBoolean(0.5)) {
        UpsertHistory.Key key =
            new UpsertHistory.Key(
                partition.id(), scheduler.getRandom().nextLong(-SHARED_KEY_COUNT, 0));
        rows.appendValues(Tables.getKey(partition), key.rowKey(), history.addUpsert(attempt, key));
      }
    }
    return rows.build();
  }

  private void recordResult(Attempt attempt, LoadResult result) {
    scheduler.incrementCounter(
        "load: " + result.state() + (result.duplicate() ? " duplicate" : ""));
    if (result.duplicate()) {
      history.recordRefusal(attempt);
    } else if (result.state() != TransactionState.PRECOMMITTED) {
      history.recordEffect(attempt);
    }
    if (result.state() == TransactionState.VISIBLE) {
      history.recordVisibility(attempt.load);
    }
    // Sometimes there is no second phase, and sometimes a commit races with an abort.
    while (result.state() == TransactionState.PRECOMMITTED && scheduler.drawBoolean(0.6)) {
      scheduler.schedule(
          scheduler.drawDuration(1, 3_000),
          () ->
              sendSecondPhase(
                  new Precommit(attempt.load, result.txnId()),
                  scheduler.drawBoolean(0.8),
                  _ -> {}));
    }
  }

  private void sendSecondPhase(
      Precommit precommit, boolean commit, Consumer<TwoPhaseCommit.Result> callback) {
    LabeledLoad load = precommit.load();
    history.recordSecondPhase(load, commit);
    client.sendRequest(
        (commit ? "commit of " : "abort of ") + load.label,
        (services, _) -> {
          TwoPhaseCommit secondPhase = new TwoPhaseCommit(services.loads());
          TransactionStatus status =
              services.context().metadata().getTransaction(precommit.txnId());
          return commit
              ? secondPhase.commitTransaction(status)
              : secondPhase.abortTransaction(status, USER);
        },
        result -> {
          scheduler.incrementCounter("second phase: " + result.state());
          if (result.state() == TransactionState.VISIBLE) {
            history.recordVisibility(load);
          } else if (result.state() == TransactionState.ABORTED) {
            history.checkPrecommitAbort(
                load, precommitTimeout, client.wasPurgedByForce(precommit.txnId()));
          } else if (result.state() == TransactionState.PRECOMMITTED) {
            history.recordCommitRejection(load);
          }
          callback.accept(result);
        },
        _ -> {});
  }

  private static List<PartitionVersion> listVisibleVersions(MetadataImage image, Table table) {
    return table.partitions().getEntries().stream()
        .map(
            entry ->
                PartitionVersion.newBuilder()
                    .setPartitionId(entry.id())
                    .setVersion(image.getPartition(entry.id()).visibleVersion())
                    .build())
        .toList();
  }
}
