package io.yardmaster.statement.routineload;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.routineload.JobEditor;
import io.yardmaster.routineload.RoutineLoads;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser.AlterRoutineLoadContext;
import io.yardmaster.sql.grammar.SqlParser.ControlRoutineLoadContext;
import io.yardmaster.sql.grammar.SqlParser.CreateRoutineLoadContext;
import io.yardmaster.sql.grammar.SqlParser.LoadSourceContext;
import io.yardmaster.sql.grammar.SqlParser.PropertiesClauseContext;
import io.yardmaster.sql.grammar.SqlParser.RoutineLoadStatementContext;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER, PAUSE, RESUME and STOP ROUTINE LOAD. */
public final class RoutineLoadStatements {
  private final StatementContext context;
  private final JobEditor editor;

  public RoutineLoadStatements(StatementContext context, JobEditor editor) {
    this.context = context;
    this.editor = editor;
  }

  public void executeStatement(RoutineLoadStatementContext statement) {
    context.getImage().requireFeature(Feature.STREAM_JOBS, "Routine Load");
    switch (statement) {
      case CreateRoutineLoadContext create -> createJob(create);
      case AlterRoutineLoadContext alter -> alterJob(alter);
      default -> controlJobs((ControlRoutineLoadContext) statement);
    }
  }

  private void createJob(CreateRoutineLoadContext create) {
    if (create.table == null) {
      throw createUnsupportedError("A routine load into several tables, without ON");
    }
    TableName name = context.resolveTableName(create.name);
    TableName.checkNewName(name.table());
    TableName tableName = name.withTable(Syntax.decodeIdentifier(create.table));
    Table table = context.getTable(Privilege.LOAD_PRIV, tableName);
    JobDefinition base =
        JobDefinition.newBuilder()
            .putAllClauseHeaders(LoadClauses.decodeHeaders(create))
            .putProperties("timezone", context.getVariables().getTimeZone().getId())
            .putProperties(
                "strict_mode",
                context.getCluster().settings().get(IngestSettings.LOAD_STRICT_MODE).toString())
            .setUser(context.getIdentity().user())
            .setAccountId(context.getIdentity().accountId())
            .setComment(Clauses.decodeComment(create.commentClause()))
            .build();
    Job job =
        editor.createJob(
            name.table(), table, base, decodeEdit(create.propertiesClause(), create.loadSource()));
    stopJobOfDroppedTable(job);
    context.executeCommand(
        Command.newBuilder()
            .setCreateJob(job)
            .addResolvedTables(tableName.toResolvedTable(table.id())));
  }

  /** Such a job waits for RECOVER TABLE, but must not keep its name from a new table's job. */
  private void stopJobOfDroppedTable(Job successor) {
    MetadataImage image = context.getImage();
    RoutineLoads.streamJobs(image)
        .filter(job -> Jobs.hasNameConflict(job, successor))
        .filter(job -> image.catalog().findTable(job.getTableId()).isEmpty())
        .forEach(job -> changeState(job, Job.State.CANCELLED, "Stopped"));
  }

  private void alterJob(AlterRoutineLoadContext alter) {
    checkValid(
        alter.propertiesClause() != null || alter.loadSource() != null,
        "ALTER ROUTINE LOAD needs PROPERTIES or FROM KAFKA");
    Job job = RoutineLoadAccess.listJobs(context, context.resolveTableName(alter.name)).getLast();
    if (job.getState() != Job.State.PAUSED) {
      throw createError(
          ErrorCode.CONFLICT, "Only a paused job can be altered, and '%s' is not", job.getName());
    }
    context.executeCommand(
        Command.newBuilder()
            .setUpdateJob(
                editor.alterJob(
                    job, getTable(job), decodeEdit(alter.propertiesClause(), alter.loadSource()))));
  }

  private void controlJobs(ControlRoutineLoadContext control) {
    String verb = Syntax.decodeKeyword(control.start);
    List<Job> jobs =
        control.name == null
            ? RoutineLoadAccess.streamJobs(context, context.getCurrentDatabase())
                .filter(job -> !Jobs.isFinished(job))
                .toList()
            : List.of(
                RoutineLoadAccess.listJobs(context, context.resolveTableName(control.name))
                    .getLast());
    for (Job job : jobs) {
      try {
        switch (verb) {
          case "pause" -> changeState(job, Job.State.PAUSED, "Paused");
          case "stop" -> changeState(job, Job.State.CANCELLED, "Stopped");
          default -> resumeJob(job);
        }
      } catch (YardmasterException e) {
        if (control.name != null
            || !verb.equals("resume")
            || e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
          throw e;
        }
        context.addWarning("Job '%s' was not resumed: %s".formatted(job.getName(), e.getMessage()));
      }
    }
  }

  private void resumeJob(Job job) {
    RoutineLoadAccess.checkCreator(
        context.getImage(), RoutineLoads.decodeDefinition(job), getTable(job));
    if (job.getState() != Job.State.RUNNING) {
      executeUpdate(
          job,
          JobUpdate.newBuilder().setState(Job.State.RUNNING).setMessage("").setStartsWindow(true));
    }
  }

  /** A repeated statement succeeds, and keeps the cause of an earlier pause. */
  private void changeState(Job job, Job.State state, String action) {
    if (job.getState() != state) {
      executeUpdate(
          job,
          JobUpdate.newBuilder()
              .setState(state)
              .setMessage(action + " by " + context.getIdentity().user()));
    }
  }

  private void executeUpdate(Job job, JobUpdate.Builder update) {
    if (Jobs.isFinished(job)) {
      throw createError(ErrorCode.CONFLICT, "Job '%s' was stopped", job.getName());
    }
    context.executeCommand(Command.newBuilder().setUpdateJob(update.setJobId(job.getId())));
  }

  private Table getTable(Job job) {
    return context
        .getImage()
        .catalog()
        .findTable(job.getTableId())
        .orElseThrow(
            () ->
                createError(
                    ErrorCode.TABLE_NOT_FOUND,
                    "The table of job '%s' was dropped. Recover it, or stop the job",
                    job.getName()));
  }

  private JobEditor.Edit decodeEdit(
      @Nullable PropertiesClauseContext properties, @Nullable LoadSourceContext source) {
    if (source != null && !Syntax.decodeIdentifier(source.identifier()).equalsIgnoreCase("kafka")) {
      throw createUnsupportedError("A routine load FROM " + source.identifier().getText());
    }
    return new JobEditor.Edit(
        Clauses.decodeProperties(properties),
        LoadClauses.decodeSource(source == null ? null : source.propertyList()),
        context.getIdentity().hasGlobalPrivilege(context.getImage(), Privilege.ADMIN_PRIV));
  }
}
