package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.sql.grammar.SqlParser.JobStatementContext;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;

/** PAUSE JOB, RESUME JOB and CANCEL JOB. */
public final class JobStatements {
  private JobStatements() {}

  public static void executeStatement(JobStatementContext statement, StatementContext context) {
    String name = Ascii.toUpperCase(statement.start.getText()) + " JOB";
    if (statement.id == null) {
      throw createError(
          ErrorCode.SYNTAX_ERROR, "Expected %s followed only by a JobId of SHOW JOBS", name);
    }
    context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);
    context.getImage().requireFeature(Feature.JOBS, name);
    JobUpdate.Builder update = JobUpdate.newBuilder().setJobId(Clauses.decodeLong(statement.id));
    String user = context.getIdentity().user();
    if (statement.pause != null) {
      update.setState(Job.State.PAUSED).setMessage("Paused by " + user);
    } else if (statement.cancel != null) {
      update.setState(Job.State.CANCELLED).setMessage("Cancelled by " + user);
    } else {
      update.setState(Job.State.RUNNING).setMessage("");
    }
    // A repeated statement succeeds, and a repeated RESUME must not discard the running step.
    Job job = context.getImage().jobs().get(update.getJobId());
    if (job == null || job.getState() != update.getState()) {
      context.executeCommand(Command.newBuilder().setUpdateJob(update));
    }
  }
}
