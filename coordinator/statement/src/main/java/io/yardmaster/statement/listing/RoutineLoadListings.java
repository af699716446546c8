package io.yardmaster.statement.listing;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.RejectedRecord;
import io.yardmaster.metadata.proto.StreamState;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.routineload.JobLag;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.routineload.RoutineLoads;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.routineload.proto.TaskStatus;
import io.yardmaster.sql.grammar.SqlParser.RoutineLoadListingContext;
import io.yardmaster.statement.routineload.RoutineLoadAccess;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** SHOW ROUTINE LOAD, with Doris's columns, and its TASK and ERRORS. */
public final class RoutineLoadListings {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record JobRow(Job job, JobDefinition definition, List<TaskStatus> tasks, JobLag lag) {}

  private record TaskRow(Job job, TaskStatus task) {}

  private record ErrorRow(Job job, RejectedRecord record) {}

  private final StatementContext context;
  private final RoutineLoadService service;

  public RoutineLoadListings(StatementContext context, RoutineLoadService service) {
    this.context = context;
    this.service = service;
  }

  public VirtualTable createListing(RoutineLoadListingContext listing) {
    List<Job> candidates =
        listing.name != null
            ? RoutineLoadAccess.listJobs(context, context.resolveTableName(listing.name))
            : RoutineLoadAccess.streamJobs(
                    context,
                    listing.database == null
                        ? context.getCurrentDatabase()
                        : TableName.decodeDatabaseName(listing.database))
                .toList();
    List<Job> jobs =
        candidates.stream().filter(job -> listing.all != null || !Jobs.isFinished(job)).toList();
    if (listing.errors != null) {
      return listErrors(jobs);
    }
    ListMultimap<Long, TaskStatus> tasks = service.fetchTasks(context.getImage());
    return listing.task != null ? listTasks(jobs, tasks) : listJobs(jobs, tasks);
  }

  private VirtualTable listJobs(List<Job> jobs, ListMultimap<Long, TaskStatus> tasks) {
    MetadataImage image = context.getImage();
    ZoneId zone = context.getVariables().getTimeZone();
    return new Listing<JobRow>()
        .addInteger("Id", row -> row.job().getId())
        .addText("Name", row -> row.job().getName())
        .addTime("CreateTime", zone, row -> row.job().getCreateTimeMillis())
        .addTime("PauseTime", zone, row -> getChangeTime(row.job(), Job.State.PAUSED))
        .addTime("EndTime", zone, row -> getChangeTime(row.job(), Job.State.CANCELLED))
        .addText("DbName", row -> RoutineLoads.getDatabaseName(image, row.job()))
        .addText("TableName", row -> RoutineLoadAccess.getTableName(image, row.job()))
        .addText("IsMultiTable", _ -> false)
        .addText("State", row -> Jobs.isFinished(row.job()) ? "STOPPED" : row.job().getState())
        .addText("DataSourceType", _ -> "KAFKA")
        .addInteger(
            "CurrentTaskNum",
            row -> row.job().getState() == Job.State.RUNNING ? row.tasks().size() : 0)
        .addText("JobProperties", row -> formatProperties(row.definition()))
        .addText("DataSourceProperties", RoutineLoadListings::formatSource)
        .addText("CustomProperties", row -> formatClientProperties(row.definition()))
        .addText("Statistic", row -> formatStatistics(row.job().getStreamState()))
        .addText("Progress", row -> formatProgress(RoutineLoads.decodeOffsets(row.job())))
        .addText("Lag", row -> formatJson(row.lag().recordCountsByPartition()))
        .addText("ReasonOfStateChanged", row -> row.job().getMessage())
        .addText("ErrorLogUrls", _ -> "")
        .addText("OtherMsg", row -> row.lag().error())
        .addText("User", row -> row.definition().getUser())
        .addText("Comment", row -> row.definition().getComment())
        .addInteger(
            "LagRecords", row -> row.lag().isComplete(row.job()) ? row.lag().recordCount() : null)
        .addInteger(
            "LagSeconds", row -> row.lag().isComplete(row.job()) ? row.lag().seconds() : null)
        .build(
            () ->
                jobs.stream()
                    .map(
                        job ->
                            new JobRow(
                                job,
                                RoutineLoads.decodeDefinition(job),
                                tasks.get(job.getId()),
                                JobLag.combineTasks(tasks.get(job.getId())))));
  }

  private static VirtualTable listTasks(List<Job> jobs, ListMultimap<Long, TaskStatus> tasks) {
    return new Listing<TaskRow>()
        .addText("TaskId", row -> row.job().getId() + "-" + row.task().getPartitions(0))
        .addNulls(Types.STRING, "TxnId TxnStatus")
        .addInteger("JobId", row -> row.job().getId())
        .addNulls(Types.STRING, "CreateTime ExecuteStartTime Timeout BeId")
        .addText(
            "DataSourceProperties",
            row ->
                formatJson(
                    Maps.filterKeys(
                        RoutineLoads.decodeOffsets(row.job()),
                        Set.copyOf(row.task().getPartitionsList())::contains)))
        .addText("JobName", row -> row.job().getName())
        .addText("Coordinator", row -> row.task().getCoordinatorAddress())
        .addInteger("LagRecords", row -> JobLag.combineTasks(List.of(row.task())).recordCount())
        .addInteger("LagSeconds", row -> JobLag.combineTasks(List.of(row.task())).seconds())
        .addText("OtherMsg", row -> row.task().getError())
        .build(
            () ->
                jobs.stream()
                    .filter(job -> job.getState() == Job.State.RUNNING)
                    .flatMap(
                        job ->
                            tasks.get(job.getId()).stream().map(task -> new TaskRow(job, task))));
  }

  private VirtualTable listErrors(List<Job> jobs) {
    return new Listing<ErrorRow>()
        .addText("JobName", row -> row.job().getName())
        .addInteger("KafkaPartition", row -> Long.valueOf(row.record().getSource()))
        .addInteger("KafkaOffset", row -> row.record().getOffset())
        .addTime("Time", context.getVariables().getTimeZone(), row -> row.record().getTimeMillis())
        .addText("Reason", row -> row.record().getReason())
        .build(
            () ->
                jobs.stream()
                    .flatMap(
                        job ->
                            job.getStreamState().getRejectedRecordsList().stream()
                                .map(record -> new ErrorRow(job, record))));
  }

  private static long getChangeTime(Job job, Job.State state) {
    return job.getState() == state ? job.getUpdateTimeMillis() : 0;
  }

  private static String formatProperties(JobDefinition definition) {
    Map<String, String> properties = new TreeMap<>(definition.getClauseHeadersMap());
    properties.putAll(definition.getPropertiesMap());
    return formatJson(properties);
  }

  private static String formatSource(JobRow row) {
    return formatJson(
        ImmutableMap.of(
            "topic", row.definition().getTopic(),
            "currentKafkaPartitions",
                Joiner.on(',').join(RoutineLoads.decodeOffsets(row.job()).keySet()),
            "brokerList", row.definition().getBrokerList()));
  }

  private static String formatClientProperties(JobDefinition definition) {
    Map<String, String> properties = new TreeMap<>(definition.getClientPropertiesMap());
    definition.getSecretClientPropertiesMap().keySet().forEach(name -> properties.put(name, "***"));
    return formatJson(properties);
  }

  private static String formatStatistics(StreamState state) {
    return formatJson(
        ImmutableMap.of(
            "receivedBytes", state.getByteCount(),
            "totalRows", state.getRowCount(),
            "loadedRows",
                state.getRowCount() - state.getRejectedRowCount() - state.getUnselectedRowCount(),
            "errorRows", state.getRejectedRowCount(),
            "unselectedRows", state.getUnselectedRowCount(),
            "committedTaskNum", state.getBatchCount()));
  }

  /** As in Doris, it has the last loaded offsets and not the next ones. */
  private static String formatProgress(Map<Integer, Long> offsets) {
    return formatJson(
        Maps.transformValues(
            offsets, offset -> offset == 0 ? "OFFSET_ZERO" : Long.toString(offset - 1)));
  }

  private static String formatJson(Map<?, ?> values) {
    return JSON.valueToTree(values).toString();
  }
}
