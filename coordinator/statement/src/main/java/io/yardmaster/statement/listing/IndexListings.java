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
import io.yardmaster.statement.support.TableName;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** SHOW INDEX, SHOW BUILD INDEX, and the rows of {@code information_schema.statistics}. */
final class IndexListings {
  /** One column of the primary key, which has no {@code index}, or of a declared index. */
  record IndexColumn(
      TableName relation,
      @Nullable DeclaredIndex index,
      int position,
      ColumnDefinition definition,
      String state) {
    int getNonUnique() {
      return index == null ? 0 : 1;
    }

    String getIndexName() {
      return index == null ? "PRIMARY" : index.name();
    }

    @Nullable String getCollation() {
      return index == null ? "A" : null;
    }

    String getNullability() {
      return definition.getColumn().getNullable() ? "YES" : "NO";
    }

    String getIndexType() {
      return index == null ? "BTREE" : index.kind();
    }

    String getIndexComment() {
      return index == null ? "" : index.comment();
    }
  }

  private record Build(Job job, Table table, IndexBuildDefinition definition) {}

  private final StatementContext context;
  private final VisibleCatalog catalog;
  private final SqlTextParser parser;

  IndexListings(StatementContext context, VisibleCatalog catalog, SqlTextParser parser) {
    this.context = context;
    this.catalog = catalog;
    this.parser = parser;
  }

  Stream<IndexColumn> streamIndexColumns(VisibleCatalog.Relation relation) {
    List<IndexColumn> rows = new ArrayList<>();
    catalog
        .listPrimaryKey(relation)
        .forEach(
            key ->
                rows.add(
                    new IndexColumn(relation.name(), null, key.position(), key.definition(), "")));
    if (relation.content() instanceof CatalogRelation.StoredTable(Table table)) {
      for (DeclaredIndex index : DeclaredIndex.listIndexes(table.definition(), parser)) {
        for (int column = 0; column < index.columns().size(); column++) {
          rows.add(
              new IndexColumn(
                  relation.name(),
                  index,
                  column + 1,
                  index.columns().get(column),
                  describeState(table, index)));
        }
      }
    }
    return rows.stream();
  }

  VirtualTable listIndexes(VisibleCatalog.Relation relation) {
    List<IndexColumn> rows = streamIndexColumns(relation).toList();
    return new Listing<IndexColumn>()
        .addText("Table", _ -> relation.name().table())
        .addInteger("Non_unique", IndexColumn::getNonUnique)
        .addText("Key_name", IndexColumn::getIndexName)
        .addInteger("Seq_in_index", IndexColumn::position)
        .addText("Column_name", row -> row.definition().getName())
        .addText("Collation", IndexColumn::getCollation)
        .addNulls(Types.BIGINT, "Cardinality Sub_part")
        .addNulls(Types.STRING, "Packed")
        .addText("Null", IndexColumn::getNullability)
        .addText("Index_type", IndexColumn::getIndexType)
        .addText("Comment", IndexColumn::state)
        .addText("Index_comment", IndexColumn::getIndexComment)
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
