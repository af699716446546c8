package io.yardmaster.statement.listing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.statement.proto.RewriteDefinition;
import io.yardmaster.statement.rewrite.RewriteJob;
import io.yardmaster.statement.session.StatementContext;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * SHOW ALTER TABLE COLUMN: the rewrites of tables. Any other change is complete when its statement
 * returns, so a script that polls for it finds a table without a job finished.
 */
final class SchemaChangeListing {
  private record Row(Table table, Job job) {
    JobProgress getProgress() {
      return JobCodec.tryDecode(job, JobCodec::decodeProgress)
          .orElse(JobProgress.getDefaultInstance());
    }
  }

  private SchemaChangeListing() {}

  static VirtualTable listChanges(StatementContext context, Supplier<Stream<Table>> tables) {
    ZoneId zone = context.getVariables().getTimeZone();
    ListMultimap<Long, Job> jobsByTableId =
        Multimaps.index(
            context.getImage().jobs().values().stream()
                .filter(job -> job.getKind().equals(RewriteJob.NAME))
                .iterator(),
            Job::getTableId);
    return new Listing<Row>()
        .addInteger("JobId", row -> row.job().getId())
        .addText("TableName", row -> row.table().name())
        .addTime("CreateTime", zone, row -> row.job().getCreateTimeMillis())
        .addTime(
            "FinishTime",
            zone,
            row -> Jobs.isFinished(row.job()) ? row.job().getUpdateTimeMillis() : 0L)
        .addText("State", row -> formatState(row.job().getState()))
        .addText("Msg", row -> JobListing.getVisibleMessage(context, row.job()))
        .addText(
            "Progress",
            row ->
                row.getProgress().hasPercent()
                    ? "%d%%: %s"
                        .formatted(row.getProgress().getPercent(), row.getProgress().getDetail())
                    : null)
        .addText(
            "Change",
            row ->
                JobCodec.tryDecode(
                        row.job(),
                        job ->
                            JobCodec.decodeDefinition(job, RewriteDefinition.parser())
                                .getDescription())
                    .orElse(""))
        .build(() -> tables.get().flatMap(table -> listRows(table, jobsByTableId.get(table.id()))));
  }

  private static Stream<Row> listRows(Table table, List<Job> jobs) {
    return jobs.isEmpty()
        ? Stream.of(
            new Row(
                table, Job.newBuilder().setId(table.id()).setState(Job.State.SUCCEEDED).build()))
        : jobs.stream().map(job -> new Row(table, job));
  }

  /** Scripts wait for one of Doris's two final states. */
  private static String formatState(Job.State state) {
    return switch (state) {
      case SUCCEEDED -> "FINISHED";
      case FAILED, CANCELLED -> "CANCELLED";
      case RUNNING, PAUSED, UNRECOGNIZED -> state.name();
    };
  }
}
