package io.yardmaster.statement.routineload;

import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.RoutineLoads;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import java.util.stream.Stream;

/** Finds the routine loads that a user may see and control: those of tables with LOAD_PRIV. */
public final class RoutineLoadAccess {
  private RoutineLoadAccess() {}

  /** Throws unless the account that created a job may load into its {@code table}. */
  public static void checkCreator(MetadataImage image, JobDefinition definition, Table table) {
    String database = image.catalog().getDatabaseOf(table).name();
    if (!new Identity(definition.getUser(), "%", definition.getAccountId())
        .hasPrivilege(image, Privilege.LOAD_PRIV, database, table.name())) {
      throw createError(
          ErrorCode.ACCESS_DENIED,
          "The job's user '%s' was dropped, or lacks LOAD_PRIV on %s.%s",
          definition.getUser(),
          database,
          table.name());
    }
  }

  /** Returns the permitted jobs of {@code database}, oldest first. */
  public static Stream<Job> streamJobs(StatementContext context, String database) {
    MetadataImage image = context.getImage();
    image.requireFeature(Feature.STREAM_JOBS, "Routine Load");
    context.checkDatabaseAccess(database);
    long databaseId = image.catalog().getDatabase(database).id();
    return RoutineLoads.streamJobs(image)
        .filter(job -> job.getDatabaseId() == databaseId)
        .filter(
            job ->
                context
                    .getIdentity()
                    .hasPrivilege(image, Privilege.LOAD_PRIV, database, getTableName(image, job)));
  }

  /** Returns the permitted jobs of that name, of which at most one is unfinished. */
  public static List<Job> listJobs(StatementContext context, TableName name) {
    List<Job> jobs =
        streamJobs(context, name.database())
            .filter(job -> job.getName().equals(name.table()))
            .toList();
    if (jobs.isEmpty()) {
      throw createError(
          ErrorCode.OBJECT_NOT_FOUND,
          "There is no routine load '%s' into a table on which the user has LOAD_PRIV",
          name);
    }
    return jobs;
  }

  /** Also finds the name of a table in the recycle bin. */
  public static String getTableName(MetadataImage image, Job job) {
    Table table = image.catalog().tables().get(job.getTableId());
    return table == null ? "" : table.name();
  }
}
