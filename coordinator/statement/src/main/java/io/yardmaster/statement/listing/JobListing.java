package io.yardmaster.statement.listing;

import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.statement.rewrite.RewriteJob;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import java.time.ZoneId;

/** SHOW JOBS. */
final class JobListing {
  private record Row(Job job, JobProgress progress) {
    Row(Job job) {
      this(
          job,
          JobCodec.tryDecode(job, JobCodec::decodeProgress)
              .orElse(JobProgress.getDefaultInstance()));
    }
  }

  private JobListing() {}

  static VirtualTable listJobs(StatementContext context) {
    MetadataImage image = context.getImage();
    image.requireFeature(Feature.JOBS, "SHOW JOBS");
    ZoneId zone = context.getVariables().getTimeZone();
    return new Listing<Row>()
        .addInteger("JobId", row -> row.job().getId())
        .addText("Kind", row -> row.job().getKind())
        .addText("State", row -> row.job().getState())
        .addText(
            "Coordinator",
            row -> row.job().getState() == Job.State.RUNNING ? row.job().getRunner() : "")
        .addInteger(
            "Percent", row -> row.progress().hasPercent() ? row.progress().getPercent() : null)
        .addText("Progress", row -> row.progress().getDetail())
        .addTime("CreateTime", zone, row -> row.job().getCreateTimeMillis())
        .addTime("UpdateTime", zone, row -> row.job().getUpdateTimeMillis())
        .addText("Message", row -> getVisibleMessage(context, row.job()))
        .build(() -> image.jobs().values().stream().map(Row::new));
  }

  /** The failure of a rewrite can quote a row of its table. */
  static String getVisibleMessage(StatementContext context, Job job) {
    if (!job.getKind().equals(RewriteJob.NAME) || job.getState() != Job.State.FAILED) {
      return job.getMessage();
    }
    MetadataImage image = context.getImage();
    Identity identity = context.getIdentity();
    boolean canSelect =
        image
            .catalog()
            .findTable(job.getTableId())
            .map(
                table ->
                    identity.hasPrivilege(
                        image,
                        Privilege.SELECT_PRIV,
                        image.catalog().getDatabaseOf(table).name(),
                        table.name()))
            .orElseGet(() -> identity.hasGlobalPrivilege(image, Privilege.SELECT_PRIV));
    return canSelect
        ? job.getMessage()
        : "The job failed. The cause can quote a row, so only users with SELECT_PRIV on the table see it";
  }
}
