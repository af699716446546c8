package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.ConditionalCommands;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.statement.session.StatementContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends the commands of the clauses of an ALTER TABLE as one request, which the master applies
 * entirely or not at all.
 */
final class ClauseBatch {
  /** The master does nothing else while it previews a request. */
  private static final int MAX_STEP_COUNT = 500;

  private final StatementContext context;
  private final List<Command> steps = new ArrayList<>();
  private final Set<String> changedPartitionNames = new HashSet<>();

  ClauseBatch(StatementContext context) {
    this.context = context;
  }

  void addCommand(Command command, List<String> partitionNames) {
    steps.add(command);
    changedPartitionNames.addAll(partitionNames);
  }

  /**
   * Refuses a clause that resolves {@code partitionNames} in the snapshot, if that is outdated for
   * one.
   */
  void requireUnchanged(List<String> partitionNames) {
    for (String name : partitionNames) {
      if (changedPartitionNames.contains(name)) {
        throw createError(
            ErrorCode.NOT_SUPPORTED,
            "Nothing was changed: an earlier clause changes partition '%s', so REPLACE PARTITION or DROP TEMPORARY PARTITION of it needs a statement of its own",
            name);
      }
    }
  }

  /** Returns the temporary partitions that the commands so far make regular ones. */
  List<Long> listInstalledPartitionIds() {
    return steps.stream()
        .flatMap(step -> step.getReplacePartitions().getAdditionsList().stream())
        .map(Command.ReplacePartitions.Addition::getPartitionId)
        .toList();
  }

  /**
   * The statements of SHOW CREATE TABLE need several requests, but can be repeated after a failure.
   */
  void executeCommands() {
    if (steps.size() > MAX_STEP_COUNT
        && !steps.stream().allMatch(step -> step.hasAddPartitions() && step.getConditional())) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "Nothing was changed: the statement has %d clauses, and the limit is %d unless each is ADD PARTITION IF NOT EXISTS",
          steps.size(),
          MAX_STEP_COUNT);
    }
    for (List<Command> request : Lists.partition(steps, MAX_STEP_COUNT)) {
      if (request.size() == 1) {
        executeCommand(request.getFirst());
      } else {
        context.executeCommand(Command.newBuilder().addAllSteps(request));
      }
    }
    context.discardImage();
  }

  private void executeCommand(Command command) {
    try {
      context.executeCommand(command.toBuilder().clearConditional());
    } catch (YardmasterException e) {
      context.discardImage();
      if (!command.getConditional()
          || e.getCode() == ErrorCode.OUTCOME_UNKNOWN
          || !ConditionalCommands.isRefusalIgnored(
              command, e.getCode(), context.getImage().catalog())) {
        throw e;
      }
    }
  }
}
