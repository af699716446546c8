package io.yardmaster.statement.read;

import static io.yardmaster.sql.Syntax.getSourceText;

import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.sql.grammar.SqlParser.CheckTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DescribeStatementContext;
import io.yardmaster.sql.grammar.SqlParser.ExplainStatementContext;
import io.yardmaster.sql.grammar.SqlParser.ReadStatementContext;
import io.yardmaster.sql.grammar.SqlParser.ShowColumnsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowStatementContext;
import io.yardmaster.sql.grammar.SqlParser.ShowTransactionsStatementContext;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.listing.CatalogListings;
import io.yardmaster.statement.listing.ClusterListings;
import io.yardmaster.statement.listing.IncidentListings;
import io.yardmaster.statement.listing.RoutineLoadListings;
import io.yardmaster.statement.listing.ServerListings;
import io.yardmaster.statement.listing.TransactionListing;
import io.yardmaster.statement.listing.VisibleCatalog;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.SessionRegistry;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.support.SqlQuoting;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** SHOW, DESCRIBE and EXPLAIN. */
public final class ReadStatements {
  private final QueryRunner queries;
  private final SessionRegistry sessions;
  private final Incidents incidents;
  private final RoutineLoadService routineLoads;

  public ReadStatements(
      QueryRunner queries,
      SessionRegistry sessions,
      Incidents incidents,
      RoutineLoadService routineLoads) {
    this.routineLoads = routineLoads;
    this.queries = queries;
    this.sessions = sessions;
    this.incidents = incidents;
  }

  public StatementResult executeStatement(
      ReadStatementContext statement, StatementContext context, ResultSink sink) {
    VisibleCatalog catalog = queries.createCatalog(context);
    VirtualTable table =
        switch (statement.getChild(0)) {
          case ExplainStatementContext explain -> queries.explainQuery(explain, context);
          case DescribeStatementContext describe ->
              new CatalogListings(context, catalog)
                  .listColumns(context.resolveTableName(describe.qualifiedName()), false);
          case ShowTransactionsStatementContext show ->
              new TransactionListing(show, context).createListing(show.expression());
          case CheckTableStatementContext check ->
              new ConsistencyCheck(check, context).createListing();
          default -> createListing(statement.showStatement(), context, catalog);
        };
    String clauses =
        statement.showStatement() == null ? "" : getQueryClauses(statement.showStatement(), table);
    return clauses.isEmpty()
        ? QueryRunner.sendTable(table, sink)
        : queries.sendResult(context, queries.planSelectAll(context, table, clauses), sink);
  }

  private VirtualTable createListing(
      ShowStatementContext show, StatementContext context, VisibleCatalog catalog) {
    if (show.catalogListing() != null) {
      return new CatalogListings(context, catalog)
          .createListing(show.catalogListing(), show.full != null);
    }
    if (show.routineLoadListing() != null) {
      return new RoutineLoadListings(context, routineLoads)
          .createListing(show.routineLoadListing());
    }
    if (show.incidentListing() != null) {
      return new IncidentListings(context, incidents).createListing(show.incidentListing());
    }
    return show.clusterListing() != null
        ? new ClusterListings(context, catalog).createListing(show.clusterListing())
        : new ServerListings(context, sessions)
            .createListing(show.serverListing(), show.full != null);
  }

  private static String getPatternColumn(ShowStatementContext show, VirtualTable table) {
    return table.columns().stream()
        .map(NamedColumn::name)
        .filter(name -> show.routineLoadListing() == null || name.matches("(Job)?Name"))
        .findFirst()
        .orElseThrow();
  }

  /** Every SHOW takes WHERE, ORDER BY and LIMIT, which a query over its rows evaluates. */
  private static String getQueryClauses(ShowStatementContext show, VirtualTable table) {
    StringJoiner clauses = new StringJoiner(" ");
    if (show.pattern != null) {
      String column = SqlQuoting.quoteIdentifier(getPatternColumn(show, table));
      boolean ignoresCase =
          show.serverListing() != null || show.catalogListing() instanceof ShowColumnsContext;
      clauses.add(
          (ignoresCase ? "WHERE lower(%s) LIKE lower(%s)" : "WHERE %s LIKE %s")
              .formatted(column, show.pattern.getText()));
    }
    if (show.where != null) {
      clauses.add("WHERE");
    }
    Stream.of(show.where, show.orderBy(), show.limit())
        .filter(Objects::nonNull)
        .forEach(clause -> clauses.add(getSourceText(clause)));
    return clauses.toString();
  }
}
