package io.yardmaster.statement.listing;

import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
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
        .addText("Message", row -> row.job().getMessage())
        .build(() -> image.jobs().values().stream().map(Row::new));
  }
}
