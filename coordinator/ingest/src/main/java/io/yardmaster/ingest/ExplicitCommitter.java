package io.yardmaster.ingest;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.ExplicitTransaction.TableRows;
import io.yardmaster.ingest.transaction.CommitDecision;
import io.yardmaster.ingest.transaction.JointCommit;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.LoadTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and commits the rows of {@link ExplicitTransaction}s, as one ordinary {@link Load} for
 * each table. Small concurrent transactions over the same tables share a txn_id, and so one version
 * of each partition. Thread-safe.
 */
final class ExplicitCommitter {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int MAX_GROUP_SIZE = 1_000;
  private static final long MAX_GROUP_BYTES = 8 << 20;

  /** One transaction, with its tables in the order of their ids. */
  private record Member(LoadLabel label, List<TableRows> tables, long deadlineNanos) {
    /** Counts enough for the labels of a group to fit one record. */
    long countBytes() {
      return MAX_GROUP_BYTES / MAX_GROUP_SIZE
          + tables.stream().mapToLong(table -> table.rows().getBufferBytes()).sum();
    }
  }

  private record GroupKey(String user, List<WriteSchema> schemas) {}

  private final LoadService loads;
  private final TransactionContext context;
  private final BatchingQueue<GroupKey, Member, CompletableFuture<LoadResult>> groups =
      new BatchingQueue<>(Member::countBytes, MAX_GROUP_BYTES, this::tryCommitGroup);

  ExplicitCommitter(LoadService loads, TransactionContext context) {
    this.loads = loads;
    this.context = context;
  }

  /** Blocks until the rows are no longer needed. {@code tables} is not empty. */
  CompletableFuture<LoadResult> commitTransaction(
      String label, List<TableRows> tables, Duration timeout) {
    TableRows first = tables.getFirst();
    long deadlineNanos = context.loop().nanoTime() + timeout.toNanos();
    if (tables.size() == 1) {
      try (Load load =
          loads.beginLoad(createRequest(first, label, deadlineNanos), first.firstLabel())) {
        first.rows().readRows(load::appendValidatedRows);
        return load.commit();
      }
    }
    LoadLabel loadLabel =
        LoadLabel.newBuilder()
            .setLabel(label)
            .setAttemptId(first.firstLabel().getAttemptId())
            .setResolutionIndex(context.getImage().journalIndex())
            .addAllPartitionIds(
                tables.stream().flatMap(table -> table.partitionIds().stream()).sorted().toList())
            .build();
    List<LoadRequest> requestsWithRows =
        tables.stream()
            .filter(table -> !table.partitionIds().isEmpty())
            .map(table -> createRequest(table, label, deadlineNanos))
            .toList();
    Member member = new Member(loadLabel, tables, deadlineNanos);
    return context
        .findEarlierResult(first.schema().databaseId(), loadLabel)
        .or(() -> tryCommitInGroup(member))
        .orElseGet(() -> commitAlone(member))
        .thenCompose(result -> DuplicateLabelCheck.checkTables(context, requestsWithRows, result));
  }

  private Optional<CompletableFuture<LoadResult>> tryCommitInGroup(Member member) {
    if (member.tables().stream().anyMatch(table -> table.rows().isSpilled())) {
      return Optional.empty();
    }
    GroupKey key =
        new GroupKey(
            member.tables().getFirst().request().user(),
            List.copyOf(Lists.transform(member.tables(), TableRows::schema)));
    return groups.process(key, member);
  }

  /** Returns nothing if the group has failed for certain, since one member may be the cause. */
  private Optional<CompletableFuture<LoadResult>> tryCommitGroup(List<Member> members) {
    try {
      return members.size() == 1
          ? Optional.of(commitAlone(members.getFirst()))
          : writeAndCommit(members).findSharedResult();
    } catch (YardmasterException e) {
      return members.size() == 1 || e.getCode() == ErrorCode.OUTCOME_UNKNOWN
          ? Optional.of(CompletableFuture.failedFuture(e))
          : Optional.empty();
    }
  }

  private CompletableFuture<LoadResult> commitAlone(Member member) {
    for (int attempt = 1; ; attempt++) {
      CommitDecision decision;
      try {
        decision = writeAndCommit(List.of(member));
      } catch (YardmasterException e) {
        if (e.getCode() == ErrorCode.CONFLICT && attempt < MAX_ATTEMPT_COUNT) {
          continue; // The switch of a rewrite has overtaken it.
        }
        return CompletableFuture.failedFuture(e);
      }
      Optional<CompletableFuture<LoadResult>> result = decision.findResult(member.label());
      if (result.isPresent()) {
        return result.get();
      }
      // The next attempt reads the stored sums again.
      boolean isConflict = decision.createFailure().getCode() == ErrorCode.CONFLICT;
      if (attempt == MAX_ATTEMPT_COUNT || !(decision.isRetryable() || isConflict)) {
        return CompletableFuture.failedFuture(decision.createFailure());
      }
    }
  }

  /** A failure other than {@code OUTCOME_UNKNOWN} means that nothing takes effect. */
  private CommitDecision writeAndCommit(List<Member> members) {
    int tableCount = members.getFirst().tables().size();
    JointCommit joint =
        new JointCommit(
            context,
            Futures.await(LoadTransaction.allocateTxnId(context)),
            tableCount,
            members.stream().map(Member::label).toList(),
            members.stream()
                .flatMap(member -> member.tables().stream())
                .map(ExplicitCommitter::toResolvedName)
                .distinct()
                .toList());
    try {
      for (int index = 0; index < tableCount; index++) {
        writePart(members, index, joint);
      }
    } catch (RuntimeException e) {
      joint.abort(e);
    }
    Outcome outcome = Futures.await(joint.getOutcome());
    TransactionStatus status = outcome.getTransaction();
    return new CommitDecision(
        context,
        outcome,
        status.getState() == TransactionState.ABORTED
            ? null
            : context.awaitResult(status.getTxnId(), status.getState(), /* duplicate= */ false));
  }

  private void writePart(List<Member> members, int tableIndex, JointCommit joint) {
    List<TableRows> tables = Lists.transform(members, member -> member.tables().get(tableIndex));
    // The latest one knows the most partitions.
    TableRows latest = tables.stream().max(comparingLong(this::getImageIndex)).orElseThrow();
    long deadlineNanos = members.stream().mapToLong(Member::deadlineNanos).max().orElseThrow();
    LoadLabel label = members.getFirst().label();
    try (Load load =
        loads.beginPart(createRequest(latest, label.getLabel(), deadlineNanos), label, joint)) {
      tables.forEach(table -> table.rows().readRows(load::appendValidatedRows));
      load.commit()
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  joint.abort(failure);
                }
              });
      // The load ends only with the last part, which may need this memory.
      joint.awaitDrain(latest.schema().tableId()).thenRun(load.getMemory()::release);
    }
  }

  private long getImageIndex(TableRows table) {
    NameResolution resolution = table.request().resolution();
    return resolution == null ? 0 : resolution.journalIndex();
  }

  private LoadRequest createRequest(TableRows table, String label, long deadlineNanos) {
    LoadRequest insert = table.request();
    return LoadRequest.builder(insert.table(), insert.user())
        .setLabel(label)
        .setColumns(insert.columns())
        .setPartial(insert.partial())
        .setTimeZone(insert.timeZone())
        .setTimeout(context.getRemainingTime(deadlineNanos))
        .build();
  }

  private static ResolvedName toResolvedName(TableRows table) {
    LoadLabel label = table.firstLabel();
    return ResolvedName.newBuilder()
        .setTableId(table.schema().tableId())
        .setDatabaseName(label.getDatabaseName())
        .setTableName(label.getTableName())
        .setTableReplaceIndex(label.getTableReplaceIndex())
        .setResolutionIndex(label.getResolutionIndex())
        .putAllSourceIndexes(label.getSourceIndexesMap())
        .build();
  }
}
