package io.yardmaster.statement.listing;

import com.google.common.collect.Maps;
import io.yardmaster.engine.type.Types;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.proto.IndexBuildDefinition;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.definition.DeclaredIndex;
import io.yardmaster.statement.index.IndexBuild;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.SqlQuoting;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SHOW INDEX and SHOW BUILD INDEX. */
final class IndexListings {
  /** One column of the primary key, which has no {@code index}, or of a declared index. */
  private record IndexColumn(
      @Nullable DeclaredIndex index, int position, ColumnDefinition definition, String state) {}

  private record Build(Job job, Table table, IndexBuildDefinition definition) {}

  private final StatementContext context;
  private final VisibleCatalog catalog;
  private final SqlTextParser parser;

  IndexListings(StatementContext context, VisibleCatalog catalog, SqlTextParser parser) {
    this.context = context;
    this.catalog = catalog;
    this.parser = parser;
  }

  VirtualTable listIndexes(VisibleCatalog.Relation relation) {
    List<IndexColumn> rows = new ArrayList<>();
    catalog
        .listPrimaryKey(relation)
        .forEach(key -> rows.add(new IndexColumn(null, key.position(), key.definition(), "")));
    if (relation.content() instanceof CatalogRelation.StoredTable(Table table)) {
      for (DeclaredIndex index : DeclaredIndex.listIndexes(table.definition(), parser)) {
        for (int column = 0; column < index.columns().size(); column++) {
          rows.add(
              new IndexColumn(
                  index, column + 1, index.columns().get(column), describeState(table, index)));
        }
      }
    }
    return new Listing<IndexColumn>()
        .addText("Table", _ -> relation.name().table())
        .addInteger("Non_unique", row -> row.index() == null ? 0 : 1)
        .addText("Key_name", row -> row.index() == null ? "PRIMARY" : row.index().name())
        .addInteger("Seq_in_index", IndexColumn::position)
        .addText("Column_name", row -> row.definition().getName())
        .addText("Collation", row -> row.index() == null ? "A" : null)
        .addNulls(Types.BIGINT, "Cardinality Sub_part")
        .addNulls(Types.STRING, "Packed")
        .addText("Null", row -> row.definition().getColumn().getNullable() ? "YES" : "NO")
        .addText("Index_type", row -> row.index() == null ? "BTREE" : row.index().kind())
        .addText("Comment", IndexColumn::state)
        .addText("Index_comment", row -> row.index() == null ? "" : row.index().comment())
        .build(rows::stream);
  }

  /** Lists the jobs of {@code tables} with Doris's columns. A job covers all partitions. */
  VirtualTable listBuilds(Stream<Table> tables) {
    Map<Long, Table> tablesById = Maps.uniqueIndex(tables.iterator(), Table::id);
    List<Build> builds = new ArrayList<>();
    for (Job job : context.getImage().jobs().values()) {
      Table table = tablesById.get(job.getTableId());
      if (table != null && job.getKind().equals(IndexBuild.NAME)) {
        JobCodec.tryDecode(job, _ -> JobCodec.decodeDefinition(job, IndexBuildDefinition.parser()))
            .ifPresent(definition -> builds.add(new Build(job, table, definition)));
      }
    }
    ZoneId zone = context.getVariables().getTimeZone();
    return new Listing<Build>()
        .addInteger("JobId", build -> build.job().getId())
        .addText("TableName", build -> build.table().name())
        .addText("PartitionName", _ -> "")
        .addText(
            "AlterInvertedIndexes",
            build ->
                "[ADD INDEX (%s)]"
                    .formatted(SqlQuoting.quoteIdentifier(build.definition().getColumnName())))
        .addTime("CreateTime", zone, build -> build.job().getCreateTimeMillis())
        .addTime(
            "FinishTime",
            zone,
            build -> Jobs.isFinished(build.job()) ? build.job().getUpdateTimeMillis() : 0L)
        .addNulls(Types.BIGINT, "TransactionId")
        .addText("State", IndexListings::describeState)
        .addText("Msg", build -> build.job().getMessage())
        .addText(
            "Progress",
            build ->
                JobCodec.tryDecode(build.job(), JobCodec::decodeProgress)
                    .map(JobProgress::getDetail)
                    .orElse(""))
        .build(builds::stream);
  }

  private String describeState(Table table, DeclaredIndex index) {
    Optional<String> reason = index.findUnsupportedReason(table.definition());
    if (reason.isPresent()) {
      return "no effect: " + reason.get();
    }
    return Companions.findIndex(table, index.getColumnId())
        .map(
            stored ->
                IndexBuild.listIncompletePartitionIds(stored, context.getImage().catalog()).size())
        .map(count -> count == 0 ? "complete" : "incomplete in %d partitions".formatted(count))
        .orElse("not built");
  }

  private static String describeState(Build build) {
    return switch (build.job().getState()) {
      case SUCCEEDED -> "FINISHED";
      case RUNNING, PAUSED ->
          build.table().findCompanion(build.definition().getCompanionId()).isPresent()
              ? build.job().getState().name()
              : "CANCELLED";
      case FAILED, CANCELLED, UNRECOGNIZED -> "CANCELLED";
    };
  }
}
