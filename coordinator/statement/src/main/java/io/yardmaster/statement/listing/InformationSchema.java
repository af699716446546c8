package io.yardmaster.statement.listing;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.protocol.DataType;
import io.yardmaster.statement.definition.TablePrinter;
import io.yardmaster.statement.listing.IndexListings.IndexColumn;
import io.yardmaster.statement.listing.VisibleCatalog.Relation;
import io.yardmaster.statement.listing.VisibleCatalog.RelationColumn;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code information_schema}, with MySQL 5.7's columns if it has them. */
final class InformationSchema {
  /** The objects that these tables describe do not exist here, but tools select and join them. */
  private static final ImmutableMap<String, String> EMPTY_TABLE_COLUMNS =
      ImmutableMap.<String, String>builder()
          .put(
              "check_constraints",
              "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME CHECK_CLAUSE")
          .put(
              "column_privileges",
              "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME PRIVILEGE_TYPE IS_GRANTABLE")
          .put(
              "events",
              "EVENT_CATALOG EVENT_SCHEMA EVENT_NAME DEFINER EVENT_DEFINITION EVENT_TYPE STATUS")
          .put(
              "files",
              "FILE_NAME FILE_TYPE TABLESPACE_NAME LOGFILE_GROUP_NAME ENGINE TOTAL_EXTENTS EXTENT_SIZE INITIAL_SIZE EXTRA")
          .put(
              "key_column_usage",
              "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_CATALOG TABLE_SCHEMA"
                  + " TABLE_NAME COLUMN_NAME ORDINAL_POSITION POSITION_IN_UNIQUE_CONSTRAINT"
                  + " REFERENCED_TABLE_SCHEMA REFERENCED_TABLE_NAME REFERENCED_COLUMN_NAME")
          .put(
              "parameters",
              "SPECIFIC_CATALOG SPECIFIC_SCHEMA SPECIFIC_NAME ORDINAL_POSITION PARAMETER_MODE"
                  + " PARAMETER_NAME DATA_TYPE CHARACTER_MAXIMUM_LENGTH CHARACTER_OCTET_LENGTH"
                  + " NUMERIC_PRECISION NUMERIC_SCALE DATETIME_PRECISION CHARACTER_SET_NAME"
                  + " COLLATION_NAME DTD_IDENTIFIER ROUTINE_TYPE")
          .put(
              "referential_constraints",
              "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME UNIQUE_CONSTRAINT_CATALOG"
                  + " UNIQUE_CONSTRAINT_SCHEMA UNIQUE_CONSTRAINT_NAME MATCH_OPTION UPDATE_RULE"
                  + " DELETE_RULE TABLE_NAME REFERENCED_TABLE_NAME")
          .put(
              "routines",
              "SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE DATA_TYPE"
                  + " DTD_IDENTIFIER ROUTINE_BODY ROUTINE_DEFINITION ROUTINE_COMMENT DEFINER")
          .put(
              "table_constraints",
              "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_SCHEMA TABLE_NAME"
                  + " CONSTRAINT_TYPE")
          .put(
              "table_privileges",
              "GRANTEE TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PRIVILEGE_TYPE IS_GRANTABLE")
          .put(
              "triggers",
              "TRIGGER_CATALOG TRIGGER_SCHEMA TRIGGER_NAME EVENT_MANIPULATION EVENT_OBJECT_SCHEMA"
                  + " EVENT_OBJECT_TABLE ACTION_STATEMENT ACTION_TIMING")
          .buildOrThrow();

  private static final Pattern INTEGER_COLUMN =
      Pattern.compile(
          ".*(POSITION.*|_LENGTH|_PRECISION|_SCALE)|NON_UNIQUE|SEQ_IN_INDEX|CARDINALITY|SUB_PART");

  private static final ImmutableMap<String, Function<VisibleCatalog, VirtualTable>> TABLES =
      ImmutableMap.<String, Function<VisibleCatalog, VirtualTable>>builder()
          .put("schemata", InformationSchema::listSchemata)
          .put("tables", InformationSchema::listTables)
          .put("columns", InformationSchema::listColumns)
          .put("statistics", InformationSchema::listStatistics)
          .put("views", InformationSchema::listViews)
          .put("partitions", InformationSchema::listPartitions)
          .put(
              "character_sets",
              _ ->
                  ServerListings.listCharacterSets(
                      "CHARACTER_SET_NAME", "DESCRIPTION", "DEFAULT_COLLATE_NAME", "MAXLEN"))
          .put(
              "collations",
              _ ->
                  ServerListings.listCollations(
                      "COLLATION_NAME CHARACTER_SET_NAME ID IS_DEFAULT IS_COMPILED SORTLEN"))
          .put("engines", _ -> ServerListings.listEngines())
          .put("slow_backends", catalog -> new ActivityTables(catalog).listSlowBackends())
          .put("backend_latency", catalog -> new ActivityTables(catalog).listBackendLatencies())
          .put("table_activity", catalog -> new ActivityTables(catalog).listRecentTables())
          .put("table_activity_history", catalog -> new ActivityTables(catalog).listTableHistory())
          .put("statement_activity", catalog -> new ActivityTables(catalog).listRecentStatements())
          .put(
              "statement_activity_history",
              catalog -> new ActivityTables(catalog).listStatementHistory())
          .putAll(
              Maps.transformValues(
                  EMPTY_TABLE_COLUMNS, columnNames -> _ -> createEmptyTable(columnNames)))
          .buildOrThrow();

  private InformationSchema() {}

  static Stream<String> listTableNames() {
    return TABLES.keySet().stream();
  }

  static VirtualTable getTable(String name, VisibleCatalog catalog) {
    Function<VisibleCatalog, VirtualTable> factory = TABLES.get(Ascii.toLowerCase(name));
    if (factory == null) {
      throw createError(
          ErrorCode.TABLE_NOT_FOUND, "Table 'information_schema.%s' doesn't exist", name);
    }
    return factory.apply(catalog);
  }

  private static VirtualTable createEmptyTable(String columnNames) {
    Listing<Object> listing = new Listing<>();
    Splitter.on(' ')
        .split(columnNames)
        .forEach(
            name ->
                listing.addNulls(
                    INTEGER_COLUMN.matcher(name).matches() ? Types.BIGINT : Types.STRING, name));
    return listing.build(Stream::empty);
  }

  private static VirtualTable listSchemata(VisibleCatalog catalog) {
    return new Listing<String>()
        .addText("CATALOG_NAME", _ -> TableName.CATALOG)
        .addText("SCHEMA_NAME", name -> name)
        .addText("DEFAULT_CHARACTER_SET_NAME", _ -> SystemVariables.CHARACTER_SET)
        .addText("DEFAULT_COLLATION_NAME", _ -> SystemVariables.COLLATION)
        .addNulls(Types.STRING, "SQL_PATH")
        .build(catalog::listDatabases);
  }

  private static VirtualTable listTables(VisibleCatalog catalog) {
    return beginListing(Relation::name)
        .addText("TABLE_TYPE", Relation::getType)
        .addText("ENGINE", Relation::getEngine)
        .addNulls(Types.BIGINT, "VERSION")
        .addNulls(Types.STRING, "ROW_FORMAT")
        .addInteger("TABLE_ROWS", catalog.createStatisticCell(PartitionStatistics::storedRowCount))
        .addNulls(Types.BIGINT, "AVG_ROW_LENGTH")
        .addInteger("DATA_LENGTH", catalog.createStatisticCell(PartitionStatistics::sizeBytes))
        .addNulls(Types.BIGINT, "MAX_DATA_LENGTH INDEX_LENGTH DATA_FREE AUTO_INCREMENT")
        .addNulls(Types.DATETIME, "CREATE_TIME")
        .addTime(
            "UPDATE_TIME",
            catalog.getTimeZone(),
            catalog.createStatisticCell(PartitionStatistics::updateTimeMillis))
        .addNulls(Types.DATETIME, "CHECK_TIME")
        .addText("TABLE_COLLATION", _ -> SystemVariables.COLLATION)
        .addNulls(Types.BIGINT, "CHECKSUM")
        .addText("CREATE_OPTIONS", _ -> "")
        .addText("TABLE_COMMENT", Relation::getComment)
        .buildFiltered(catalog::listAllRelations);
  }

  private static VirtualTable listColumns(VisibleCatalog catalog) {
    return beginListing(RelationColumn::relation)
        .addText("COLUMN_NAME", column -> column.definition().getName())
        .addInteger("ORDINAL_POSITION", RelationColumn::position)
        .addText("COLUMN_DEFAULT", column -> TablePrinter.formatDefault(column.definition()))
        .addText("IS_NULLABLE", RelationColumn::getNullability)
        .addText(
            "DATA_TYPE", column -> Splitter.on('(').splitToList(column.getMysqlType()).getFirst())
        .addInteger("CHARACTER_MAXIMUM_LENGTH", InformationSchema::getMaxLength)
        .addInteger("CHARACTER_OCTET_LENGTH", InformationSchema::getMaxLength)
        .addInteger("NUMERIC_PRECISION", column -> getPrecision(column.getType()))
        .addInteger(
            "NUMERIC_SCALE",
            column ->
                Types.isDecimal(column.getType()) || Types.isInteger(column.getType())
                    ? column.getType().getScale()
                    : null)
        .addInteger(
            "DATETIME_PRECISION",
            column ->
                column.getType().equals(Types.DATETIME)
                    ? column.definition().getDatetimePrecision()
                    : null)
        .addText(
            "CHARACTER_SET_NAME",
            column -> Types.isString(column.getType()) ? SystemVariables.CHARACTER_SET : null)
        .addText("COLLATION_NAME", RelationColumn::getCollation)
        .addText("COLUMN_TYPE", RelationColumn::getMysqlType)
        .addText("COLUMN_KEY", RelationColumn::key)
        .addText("EXTRA", RelationColumn::getExtra)
        .addText("PRIVILEGES", _ -> "")
        .addText("COLUMN_COMMENT", column -> column.definition().getComment())
        .addText("GENERATION_EXPRESSION", _ -> "")
        .buildFiltered(catalog::listAllColumns);
  }

  private static VirtualTable listStatistics(VisibleCatalog catalog) {
    return beginListing(IndexColumn::relation)
        .addInteger("NON_UNIQUE", IndexColumn::getNonUnique)
        .addText("INDEX_SCHEMA", column -> column.relation().database())
        .addText("INDEX_NAME", IndexColumn::getIndexName)
        .addInteger("SEQ_IN_INDEX", IndexColumn::position)
        .addText("COLUMN_NAME", column -> column.definition().getName())
        .addText("COLLATION", IndexColumn::getCollation)
        .addNulls(Types.BIGINT, "CARDINALITY SUB_PART")
        .addNulls(Types.STRING, "PACKED")
        .addText("NULLABLE", IndexColumn::getNullability)
        .addText("INDEX_TYPE", IndexColumn::getIndexType)
        .addText("COMMENT", IndexColumn::state)
        .addText("INDEX_COMMENT", IndexColumn::getIndexComment)
        .buildFiltered(
            filter ->
                Listing.flatMapLazily(
                    catalog.listAllRelations(filter),
                    catalog.getIndexListings()::streamIndexColumns));
  }

  private static VirtualTable listViews(VisibleCatalog catalog) {
    return beginListing(Relation::name)
        .addText(
            "VIEW_DEFINITION",
            view -> ((CatalogRelation.View) view.content()).definition().getQueryText())
        .addText("CHECK_OPTION", _ -> "NONE")
        .addText("IS_UPDATABLE", _ -> "NO")
        .addText("DEFINER", _ -> "")
        .addText("SECURITY_TYPE", _ -> "DEFINER")
        .addText("CHARACTER_SET_CLIENT", _ -> SystemVariables.CHARACTER_SET)
        .addText("COLLATION_CONNECTION", _ -> SystemVariables.COLLATION)
        .buildFiltered(
            filter ->
                catalog
                    .listAllRelations(filter)
                    .filter(relation -> relation.content() instanceof CatalogRelation.View));
  }

  private static VirtualTable listPartitions(VisibleCatalog catalog) {
    record Row(TableName name, Table table, int index) {
      PartitionDefinition getPartition() {
        return table.partitions().getEntries().get(index).definition();
      }

      List<ColumnDefinition> getColumns() {
        return Tables.getPartitionColumns(table.definition());
      }
    }
    return beginListing(Row::name)
        .addText("PARTITION_NAME", row -> row.getPartition().getName())
        .addNulls(Types.STRING, "SUBPARTITION_NAME")
        .addInteger("PARTITION_ORDINAL_POSITION", row -> row.index() + 1)
        .addNulls(Types.BIGINT, "SUBPARTITION_ORDINAL_POSITION")
        .addText("PARTITION_METHOD", row -> row.table().definition().getPartitioning().getKind())
        .addText(
            "PARTITION_EXPRESSION", row -> String.join(", ", Tables.getNames(row.getColumns())))
        .addText(
            "PARTITION_DESCRIPTION",
            row -> TablePrinter.formatPartitionValues(row.getPartition(), row.getColumns()))
        .buildFiltered(
            filter ->
                catalog
                    .listAllRelations(filter)
                    .flatMap(
                        relation ->
                            relation.content() instanceof CatalogRelation.StoredTable(Table table)
                                ? IntStream.range(0, table.partitions().size())
                                    .mapToObj(index -> new Row(relation.name(), table, index))
                                : Stream.empty()));
  }

  private static <T> Listing<T> beginListing(Function<T, TableName> name) {
    return new Listing<T>()
        .addText("TABLE_CATALOG", _ -> TableName.CATALOG)
        .addText("TABLE_SCHEMA", item -> name.apply(item).database())
        .addText("TABLE_NAME", item -> name.apply(item).table());
  }

  private static @Nullable Integer getMaxLength(RelationColumn column) {
    if (!Types.isString(column.getType())) {
      return null;
    }
    return column.definition().getMaxLength() > 0
        ? column.definition().getMaxLength()
        : Types.MAX_STRING_BYTES;
  }

  private static @Nullable Integer getPrecision(DataType type) {
    return switch (type.getKind()) {
      case BOOLEAN, TINYINT -> 3;
      case SMALLINT -> 5;
      case INT -> 10;
      case BIGINT -> 19;
      case FLOAT -> 12;
      case DOUBLE -> 22;
      case DECIMAL -> type.getPrecision();
      default -> null;
    };
  }
}
