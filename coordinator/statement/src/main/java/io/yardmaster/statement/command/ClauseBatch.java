package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.ConditionalCommands;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.statement.session.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Sends the commands of the clauses of an ALTER TABLE as one request, which the master applies
 * entirely or not at all. A clause that is resolved against a snapshot flushes the commands that it
 * depends on. Without {@link Feature#COMMAND_STEPS}, each command is a request.
 */
final class ClauseBatch {
  /** All commits wait while the master previews a request. */
  private static final int MAX_STEP_COUNT = 500;

  private record Step(int clauseNumber, Command command) {}

  private final StatementContext context;
  private final List<Step> pendingSteps = new ArrayList<>();
  private final Set<String> pendingPartitionNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private int clauseNumber;
  private int appliedClauseCount;

  ClauseBatch(StatementContext context) {
    this.context = context;
  }

  /** Runs {@code clauses}, each of which adds at most one command, and executes the commands. */
  void applyClauses(List<Runnable> clauses) {
    try {
      for (Runnable clause : clauses) {
        clauseNumber++;
        clause.run();
      }
      flushSteps();
    } catch (YardmasterException e) {
      if (appliedClauseCount == 0) {
        throw e;
      }
      // The original code could tell the client that it may repeat the statement.
      throw createError(
          e.getCode() == ErrorCode.OUTCOME_UNKNOWN ? e.getCode() : ErrorCode.INVALID_ARGUMENT,
          "Clauses 1 to %d were applied, and must not be repeated. A later one failed: %s",
          appliedClauseCount,
          e.getMessage());
    }
  }

  void addCommand(Command command, List<String> partitionNames) {
    pendingSteps.add(new Step(clauseNumber, command));
    pendingPartitionNames.addAll(partitionNames);
    if (pendingSteps.size() == MAX_STEP_COUNT) {
      flushSteps();
    }
  }

  /** Makes the statement's snapshot current for {@code partitionNames}. */
  void flushIfChanged(List<String> partitionNames) {
    if (partitionNames.stream().anyMatch(pendingPartitionNames::contains)) {
      flushSteps();
    }
  }

  /** Base versions depend on the regular partitions, and an implied lower bound on all. */
  void flushBeforeTemporaryAddition(List<PartitionDefinition> definitions) {
    if (definitions.stream()
            .anyMatch(
                definition -> definition.getListKeysCount() == 0 && !definition.hasLowerBound())
        || pendingSteps.stream()
            .map(Step::command)
            .anyMatch(ClauseBatch::changesRegularPartitions)) {
      flushSteps();
    }
  }

  private static boolean changesRegularPartitions(Command command) {
    return command.hasDropPartitions()
        || command.hasReplacePartitions()
        || !command.getAddPartitions().getPartitionsList().stream()
            .allMatch(PartitionDefinition::hasStaging);
  }

  private void flushSteps() {
    if (pendingSteps.size() > 1) {
      context.executeCommand(
          Command.newBuilder().addAllSteps(pendingSteps.stream().map(Step::command).toList()));
      appliedClauseCount = pendingSteps.getLast().clauseNumber();
    } else {
      for (Step step : pendingSteps) {
        executeCommand(step.command());
        appliedClauseCount = step.clauseNumber();
      }
    }
    pendingSteps.clear();
    pendingPartitionNames.clear();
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
