package io.yardmaster.statement.listing;

import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.StoredTable;
import io.yardmaster.planner.context.CatalogRelation.View;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.RowFilter;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.definition.ColumnTypes;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.MysqlDatabase;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.session.TableLocks;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as one statement's user may see and read it. Queries and listings get relations only
 * from here, which makes this the one place that checks read privileges.
 */
public final class VisibleCatalog {
  /** A table or view. */
  record Relation(TableName name, CatalogRelation content) {
    String getType() {
      return switch (content) {
        case StoredTable _ -> "BASE TABLE";
        case View _ -> "VIEW";
        case VirtualTable _ -> "SYSTEM VIEW";
      };
    }

    String getComment() {
      return switch (content) {
        case StoredTable stored -> stored.table().definition().getComment();
        case View view -> view.definition().getComment();
        case VirtualTable _ -> "";
      };
    }

    @Nullable String getEngine() {
      return content instanceof StoredTable ? "OLAP" : null;
    }
  }

  /**
   * A column of a relation.
   *
   * @param position counts from 1
   * @param key Doris's DUP, UNI or AGG for a key column, and otherwise empty
   */
  record RelationColumn(TableName relation, int position, ColumnDefinition definition, String key) {
    DataType getType() {
      return definition.getColumn().getType();
    }

    /** Returns the type under a name that MySQL's drivers know. */
    String getMysqlType() {
      return switch (definition.getDeclaredType()) {
        case "boolean" -> "tinyint(1)";
        case "largeint" -> "decimal(38,0)";
        default -> definition.getDeclaredType();
      };
    }

    String getNullability() {
      return definition.getColumn().getNullable() ? "YES" : "NO";
    }

    @Nullable String getCollation() {
      return Types.isString(getType()) ? SystemVariables.COLLATION : null;
    }

    String getExtra() {
      if (definition.getHidden()) {
        return "INVISIBLE"; // As in MySQL. Dump programs then name all columns.
      }
      Aggregation aggregation = definition.getColumn().getAggregation();
      return aggregation == Aggregation.NO_AGGREGATION ? "" : aggregation.name();
    }
  }

  private final StatementContext context;
  private final SqlTextParser parser;
  private final Function<ViewDefinition, List<ResultColumn>> viewDescriber;

  /** {@code viewDescriber} plans a view and returns its columns. */
  public VisibleCatalog(
      StatementContext context,
      SqlTextParser parser,
      Function<ViewDefinition, List<ResultColumn>> viewDescriber) {
    this.context = context;
    this.parser = parser;
    this.viewDescriber = viewDescriber;
  }

  /** As in Doris, SELECT_PRIV on a view suffices; its creator needed it on the view's tables. */
  public CatalogRelation getReadableRelation(TableName name, boolean insideView) {
    if (!insideView && !TableName.isInformationSchema(name.database())) {
      context.checkPrivilege(Privilege.SELECT_PRIV, name);
      TableLocks.checkRead(context, name);
    } else if (isHidden(name)) {
      context.getTrace().markHiddenRelation();
    }
    return lookUpRelation(name);
  }

  /** Returns whether the user may read {@code name} only through a view. */
  public boolean isHidden(TableName name) {
    return !TableName.isInformationSchema(name.database())
        && !context
            .getIdentity()
            .hasPrivilege(context.getImage(), Privilege.SELECT_PRIV, name.database(), name.table());
  }

  /** Returns a relation on which the user has any privilege. */
  Relation getRelation(TableName name) {
    if (!TableName.isInformationSchema(name.database())) {
      context.getIdentity().checkCanSee(context.getImage(), name.database(), name.table());
    }
    return createRelation(name);
  }

  Table getTable(TableName name) {
    if (getRelation(name).content() instanceof StoredTable stored) {
      return stored.table();
    }
    throw createError(ErrorCode.INVALID_ARGUMENT, "'%s' is a view, not a table", name);
  }

  Stream<String> listDatabases() {
    MetadataImage image = context.getImage();
    image.requireNoPendingAdoption();
    return Stream.concat(
            MysqlDatabase.isListed(context)
                ? Stream.of(TableName.INFORMATION_SCHEMA, MysqlDatabase.NAME)
                : Stream.of(TableName.INFORMATION_SCHEMA),
            image.catalog().databaseIds().keySet().stream()
                .filter(name -> context.getIdentity().canSee(image, name, Identity.ALL)))
        .distinct()
        .sorted();
  }

  /** Applies {@code filter} to the columns that name a relation in {@code information_schema}. */
  Stream<Relation> listAllRelations(RowFilter filter) {
    return Listing.flatMapLazily(
            listDatabases().filter(database -> filter.mayMatch("TABLE_SCHEMA", database)),
            this::listRelationNames)
        .filter(name -> filter.mayMatch("TABLE_NAME", name.table()))
        .map(this::createRelation);
  }

  Stream<Relation> listRelations(String databaseName) {
    return listRelationNames(databaseName).map(this::createRelation);
  }

  private Relation createRelation(TableName name) {
    return new Relation(name, lookUpRelation(name));
  }

  private Stream<TableName> listRelationNames(String databaseName) {
    if (MysqlDatabase.isVirtual(context, databaseName)) {
      return Stream.empty();
    }
    context.checkDatabaseAccess(databaseName);
    Stream<String> names;
    if (TableName.isInformationSchema(databaseName)) {
      names = InformationSchema.listTableNames();
    } else {
      Database database = context.getImage().catalog().getDatabase(databaseName);
      names =
          Stream.concat(database.tableIds().keySet().stream(), database.views().keySet().stream())
              .filter(name -> context.getIdentity().canSee(context.getImage(), databaseName, name));
    }
    return names.sorted().map(name -> new TableName(databaseName, name));
  }

  Stream<RelationColumn> listColumns(Relation relation) {
    TableDefinition table =
        relation.content() instanceof StoredTable stored
            ? stored.table().definition()
            : TableDefinition.getDefaultInstance();
    List<ColumnDefinition> columns =
        switch (relation.content()) {
          case StoredTable _ ->
              Stream.concat(
                      Tables.getVisibleColumns(table).stream(),
                      Tables.findSequenceColumn(table).filter(ColumnDefinition::getHidden).stream())
                  .toList();
          case View view ->
              viewDescriber.apply(view.definition()).stream()
                  .map(ColumnTypes::describeResult)
                  .toList();
          case VirtualTable virtual ->
              virtual.columns().stream()
                  .map(
                      column ->
                          ColumnTypes.describeType(column.type()).setName(column.name()).build())
                  .toList();
        };
    String key = table.getKeyModel().name().substring(0, 3);
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                new RelationColumn(
                    relation.name(),
                    index + 1,
                    columns.get(index),
                    index < table.getKeyColumnCount() ? key : ""));
  }

  /** A UNIQUE or AGGREGATE key identifies a row, so tools are shown it as the primary key. */
  Stream<RelationColumn> listPrimaryKey(Relation relation) {
    return relation.content() instanceof StoredTable(Table table)
            && table.definition().getKeyModel() != KeyModel.DUPLICATE
        ? listColumns(relation).limit(table.definition().getKeyColumnCount())
        : Stream.empty();
  }

  /** A view whose tables were dropped or changed has no columns, and must not fail the listing. */
  Stream<RelationColumn> listAllColumns(RowFilter filter) {
    return Listing.flatMapLazily(
        listAllRelations(filter),
        relation -> {
          try {
            return listColumns(relation);
          } catch (YardmasterException e) {
            return switch (e.getCode()) {
              case OVERLOADED, TIMEOUT, CANCELLED -> throw e;
              default -> Stream.empty();
            };
          }
        });
  }

  /** Returns a cell that applies {@code statistic} to a whole table, and is null for a view. */
  Listing.Cell<Relation> createStatisticCell(Listing.Cell<PartitionStatistics> statistic) {
    return relation ->
        relation.content() instanceof StoredTable stored
            ? statistic.getValue(Tables.sumStatistics(context.getImage(), stored.table()))
            : null;
  }

  StatementContext getContext() {
    return context;
  }

  IndexListings getIndexListings() {
    return new IndexListings(context, this, parser);
  }

  ZoneId getTimeZone() {
    return context.getVariables().getTimeZone();
  }

  private CatalogRelation lookUpRelation(TableName name) {
    if (TableName.isInformationSchema(name.database())) {
      return InformationSchema.getTable(name.table(), this);
    }
    Catalog catalog = context.getImage().catalog();
    ViewDefinition view = catalog.getDatabase(name.database()).views().get(name.table());
    return view == null
        ? new StoredTable(catalog.getTable(name.database(), name.table()))
        : new View(view);
  }
}
