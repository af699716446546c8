package io.yardmaster.statement.listing;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeName;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.CatalogListingContext;
import io.yardmaster.sql.grammar.SqlParser.DatabaseClauseContext;
import io.yardmaster.sql.grammar.SqlParser.QualifiedNameContext;
import io.yardmaster.sql.grammar.SqlParser.ShowColumnsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowCreateDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.ShowCreateTableContext;
import io.yardmaster.sql.grammar.SqlParser.ShowDatabasesContext;
import io.yardmaster.sql.grammar.SqlParser.ShowIndexesContext;
import io.yardmaster.sql.grammar.SqlParser.ShowTableStatusContext;
import io.yardmaster.sql.grammar.SqlParser.ShowTablesContext;
import io.yardmaster.statement.definition.TablePrinter;
import io.yardmaster.statement.definition.ViewPrinter;
import io.yardmaster.statement.listing.VisibleCatalog.Relation;
import io.yardmaster.statement.listing.VisibleCatalog.RelationColumn;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.MysqlDatabase;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.SqlQuoting;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** DESCRIBE, and the SHOW statements about databases, tables and columns. */
public final class CatalogListings {
  private final StatementContext context;
  private final VisibleCatalog catalog;

  public CatalogListings(StatementContext context, VisibleCatalog catalog) {
    this.context = context;
    this.catalog = catalog;
  }

  public VirtualTable createListing(CatalogListingContext syntax, boolean full) {
    return switch (syntax) {
      case ShowDatabasesContext _ ->
          new Listing<String>().addText("Database", name -> name).build(catalog::listDatabases);
      case ShowTablesContext show ->
          listTables(resolveDatabase(show.databaseClause(), context), full, show.views != null);
      case ShowTableStatusContext show ->
          listTableStatus(resolveDatabase(show.databaseClause(), context));
      case ShowColumnsContext show ->
          listColumns(resolveTableName(show.qualifiedName(), show.databaseClause()), full);
      case SqlParser.ShowIndexBuildsContext show ->
          catalog
              .getIndexListings()
              .listBuilds(listStoredTables(resolveDatabase(show.databaseClause(), context)));
      case ShowIndexesContext show ->
          catalog
              .getIndexListings()
              .listIndexes(
                  catalog.getRelation(
                      resolveTableName(show.qualifiedName(), show.databaseClause())));
      case ShowCreateTableContext show ->
          showCreateTable(catalog.getRelation(context.resolveTableName(show.qualifiedName())));
      case ShowCreateDatabaseContext show ->
          showCreateDatabase(
              TableName.decodeDatabaseName(show.qualifiedName()), show.ifNotExists() != null);
      case SqlParser.ShowSchemaChangesContext show ->
          listSchemaChanges(resolveDatabase(show.databaseClause(), context));
      case SqlParser.ShowDynamicTablesContext show ->
          listDynamicTables(resolveDatabase(show.databaseClause(), context));
      default -> listRecycleBin();
    };
  }

  public VirtualTable listColumns(TableName name, boolean full) {
    Relation relation = catalog.getRelation(name);
    Listing<RelationColumn> listing =
        new Listing<RelationColumn>()
            .addText("Field", column -> column.definition().getName())
            .addText("Type", RelationColumn::getMysqlType);
    if (full) {
      listing.addText("Collation", RelationColumn::getCollation);
    }
    listing
        .addText("Null", RelationColumn::getNullability)
        .addText("Key", column -> !column.key().isEmpty())
        .addText("Default", column -> TablePrinter.formatDefault(column.definition()))
        .addText("Extra", RelationColumn::getExtra);
    if (full) {
      listing
          .addText("Privileges", _ -> "")
          .addText("Comment", column -> column.definition().getComment());
    }
    return listing.build(() -> catalog.listColumns(relation));
  }

  static String resolveDatabase(@Nullable DatabaseClauseContext clause, StatementContext context) {
    return clause == null
        ? context.getCurrentDatabase()
        : TableName.decodeDatabaseName(clause.qualifiedName());
  }

  private TableName resolveTableName(
      QualifiedNameContext name, @Nullable DatabaseClauseContext database) {
    return database == null
        ? context.resolveTableName(name)
        : new TableName(resolveDatabase(database, context), decodeName(name).getLast());
  }

  private VirtualTable listSchemaChanges(String database) {
    return SchemaChangeListing.listChanges(context, () -> listStoredTables(database));
  }

  private VirtualTable listDynamicTables(String database) {
    Listing<Table> listing = new Listing<Table>().addText("TableName", Table::name);
    for (String column : List.of("Enable", "TimeUnit", "Start", "End", "Prefix", "Buckets")) {
      String key =
          "dynamic_partition." + CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, column);
      listing.addText(column, table -> table.definition().getPropertiesMap().get(key));
    }
    return listing.build(
        () ->
            listStoredTables(database)
                .filter(
                    table -> table.definition().containsProperties("dynamic_partition.time_unit")));
  }

  private Stream<Table> listStoredTables(String database) {
    return catalog
        .listRelations(database)
        .flatMap(
            relation ->
                relation.content() instanceof CatalogRelation.StoredTable(Table table)
                    ? Stream.of(table)
                    : Stream.empty());
  }

  private VirtualTable listTables(String database, boolean full, boolean viewsOnly) {
    Listing<Relation> listing =
        new Listing<Relation>()
            .addText("Tables_in_" + database, relation -> relation.name().table());
    if (full) {
      listing.addText("Table_type", Relation::getType);
    }
    return listing.build(
        () ->
            catalog
                .listRelations(database)
                .filter(
                    relation -> !viewsOnly || relation.content() instanceof CatalogRelation.View));
  }

  private VirtualTable listTableStatus(String database) {
    return new Listing<Relation>()
        .addText("Name", relation -> relation.name().table())
        .addText("Engine", Relation::getEngine)
        .addNulls(Types.BIGINT, "Version")
        .addNulls(Types.STRING, "Row_format")
        .addInteger("Rows", catalog.createStatisticCell(PartitionStatistics::storedRowCount))
        .addNulls(Types.BIGINT, "Avg_row_length")
        .addInteger("Data_length", catalog.createStatisticCell(PartitionStatistics::sizeBytes))
        .addNulls(Types.BIGINT, "Max_data_length Index_length Data_free Auto_increment")
        .addNulls(Types.DATETIME, "Create_time")
        .addTime(
            "Update_time",
            catalog.getTimeZone(),
            catalog.createStatisticCell(PartitionStatistics::updateTimeMillis))
        .addNulls(Types.DATETIME, "Check_time")
        .addText("Collation", _ -> SystemVariables.COLLATION)
        .addNulls(Types.BIGINT, "Checksum")
        .addText("Create_options", _ -> "")
        .addText("Comment", Relation::getComment)
        .build(() -> catalog.listRelations(database));
  }

  private VirtualTable showCreateTable(Relation relation) {
    return switch (relation.content()) {
      case CatalogRelation.StoredTable(Table table) ->
          showDefinition("Table", table.name(), TablePrinter.formatTable(table));
      case CatalogRelation.View(ViewDefinition view) ->
          showDefinition("View", view.getName(), formatView(view, relation.name().database()));
      case VirtualTable _ -> throw createUnsupportedError("SHOW CREATE TABLE " + relation.name());
    };
  }

  private String formatView(ViewDefinition view, String database) {
    SqlText query = SqlText.tokenizeStored(view.getQueryText());
    return context
        .getParseTreeMemory()
        .runReserved(
            ResourceGroup.PARSE_TREES, query, () -> ViewPrinter.formatView(view, database, query));
  }

  private VirtualTable showCreateDatabase(String database, boolean ifNotExists) {
    if (MysqlDatabase.isVirtual(context, database)) {
      // A restore has nothing to create.
      return showDefinition("Database", database, "USE " + SqlQuoting.quoteIdentifier(database));
    }
    context.checkDatabaseAccess(database);
    return showDefinition(
        "Database",
        database,
        "CREATE DATABASE "
            + (ifNotExists ? "IF NOT EXISTS " : "")
            + SqlQuoting.quoteIdentifier(database));
  }

  private static VirtualTable showDefinition(String kind, String name, String definition) {
    return new Listing<String>()
        .addText(kind, _ -> name)
        .addText("Create " + kind, text -> text)
        .build(() -> Stream.of(definition));
  }

  private VirtualTable listRecycleBin() {
    context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);
    MetadataImage image = context.getImage();
    record Row(
        RecycledObject object,
        String type,
        String name,
        long databaseId,
        @Nullable Long tableId,
        @Nullable Long partitionId) {}
    Function<RecycledObject, Row> describeObject =
        object ->
            switch (object.getKind()) {
              case DATABASE ->
                  new Row(
                      object,
                      "Database",
                      requireNonNull(image.catalog().databases().get(object.getId())).name(),
                      object.getId(),
                      null,
                      null);
              case TABLE -> {
                Table table = requireNonNull(image.catalog().tables().get(object.getId()));
                yield new Row(object, "Table", table.name(), table.databaseId(), table.id(), null);
              }
              default -> {
                Partition partition = image.getPartition(object.getId());
                yield new Row(
                    object,
                    "Partition",
                    partition.definition().getName(),
                    image.getTableOf(partition).databaseId(),
                    partition.tableId(),
                    partition.id());
              }
            };
    return new Listing<Row>()
        .addText("Type", Row::type)
        .addText("Name", Row::name)
        .addInteger("DbId", Row::databaseId)
        .addInteger("TableId", Row::tableId)
        .addInteger("PartitionId", Row::partitionId)
        .addText("DropTime", row -> Formats.formatTime(row.object().getDropTimeMillis(), context))
        .build(() -> image.catalog().recycleBin().values().stream().map(describeObject));
  }
}
