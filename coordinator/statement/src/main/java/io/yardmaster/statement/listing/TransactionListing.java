package io.yardmaster.statement.listing;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.history.LabelLineageResolver;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.sql.SyntaxTreeBuilder;
import io.yardmaster.sql.grammar.SqlParser.ExpressionContext;
import io.yardmaster.sql.grammar.SqlParser.ShowTransactionsStatementContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.SqlExpression.Call;
import io.yardmaster.sql.tree.SqlExpression.ColumnName;
import io.yardmaster.sql.tree.SqlExpression.Constant;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * SHOW TRANSACTION. Its WHERE clause is a key into the label index, not a filter: the index holds
 * every label ever used.
 */
public final class TransactionListing {
  /** Labels are kept forever. Clients written for Doris expect only the recent ones. */
  private static final int MAX_LABEL_COUNT = 100_000;

  /** Each coordinator has its own block of ids, so they order only the adopted transactions. */
  private static final Comparator<Row> COMMIT_ORDER =
      Comparator.comparing(
          Row::status,
          Comparator.comparingLong(TransactionStatus::getJournalIndex)
              .thenComparingLong(TransactionStatus::getTxnId));

  private record Row(String label, TransactionStatus status) {}

  private final StatementContext context;
  private final MetadataView metadata;
  private final Database database;
  private final Predicate<TransactionStatus> removedLoadFilter;

  public TransactionListing(ShowTransactionsStatementContext statement, StatementContext context) {
    String databaseName = CatalogListings.resolveDatabase(statement.databaseClause(), context);
    context.checkDatabaseAccess(databaseName);
    this.context = context;
    this.metadata = context.getCluster().metadata();
    this.database = context.getImage().catalog().getDatabase(databaseName);
    this.removedLoadFilter = metadata.createRemovedLoadFilter();
  }

  /** Without a condition, lists the transactions that are pre-committed or not yet visible. */
  public VirtualTable createListing(@Nullable ExpressionContext condition) {
    return new Listing<Row>()
        .addInteger("TransactionId", row -> row.status().getTxnId())
        .addText("Label", Row::label)
        .addText("TableName", this::formatTableNames)
        .addText("TransactionStatus", row -> row.status().getState())
        .addText("CommitTime", row -> Formats.formatTime(row.status().getTimeMillis(), context))
        .addText("Reason", row -> row.status().getAbortReason())
        .build(
            () ->
                (condition == null
                        ? listUnfinished()
                        : findRows(
                            new SyntaxTreeBuilder(context.getText()).buildExpression(condition)))
                    .filter(this::isVisible));
  }

  private Stream<Row> findRows(SqlExpression condition) {
    if (condition instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst() instanceof ColumnName column
        && call.arguments().getLast() instanceof Constant constant) {
      String key = Ascii.toLowerCase(column.parts().getLast()) + " " + call.name();
      String text = String.valueOf(constant.value());
      if (key.equals("id =") && constant.value() instanceof Long txnId) {
        return Stream.of(createRow(metadata.getTransaction(txnId)));
      }
      if (key.equals("label =") || (key.equals("label like") && !text.contains("%"))) {
        return metadata.findLabel(database.id(), text).stream().map(this::createRow);
      }
      if (key.equals("label like") && text.indexOf('%') == text.length() - 1) {
        // Connectors put unescaped underscores in the prefix, and mean them literally.
        return metadata
            .streamLabels(database.id(), CharMatcher.anyOf("%\\").removeFrom(text))
            .map(this::createRow)
            .filter(row -> isVisible(row) && !isRemoved(row))
            .collect(Comparators.greatest(MAX_LABEL_COUNT, COMMIT_ORDER))
            .stream();
      }
      if (key.equals("status =") && text.matches("(?i)(PRE)?COMMITTED")) {
        return listUnfinished()
            .filter(row -> row.status().getState().name().equalsIgnoreCase(text));
      }
    }
    throw new YardmasterException(
        ErrorCode.NOT_SUPPORTED,
        "SHOW TRANSACTION supports only WHERE id = n, label = 'text', label LIKE 'prefix%', or status = 'PRECOMMITTED' or 'COMMITTED'");
  }

  private Stream<Row> listUnfinished() {
    return context.getImage().unfinishedTransactions().values().stream()
        .map(transaction -> createRow(transaction.getStatus()));
  }

  private static Row createRow(TransactionStatus status) {
    return new Row(status.getFirstLabel(), status);
  }

  private Row createRow(LabelStatus label) {
    return new Row(
        label.getLabel(),
        LabelLineageResolver.restrictToLabel(metadata.getTransaction(label.getTxnId()), label));
  }

  private boolean isVisible(Row row) {
    List<String> tableNames = listTableNames(row);
    return row.status().getDatabaseId() == database.id()
        && (tableNames.isEmpty()
            ? context
                .getIdentity()
                .hasPrivilege(
                    context.getImage(), Privilege.LOAD_PRIV, database.name(), Identity.ALL)
            : tableNames.stream().anyMatch(this::canSeeTable));
  }

  /** The Kafka connector skips the offsets of every label that a prefix search returns. */
  private boolean isRemoved(Row row) {
    return removedLoadFilter.test(row.status());
  }

  private @Nullable String formatTableNames(Row row) {
    return Strings.emptyToNull(
        listTableNames(row).stream().filter(this::canSeeTable).collect(Collectors.joining(",")));
  }

  private boolean canSeeTable(String tableName) {
    return context.getIdentity().canSee(context.getImage(), database.name(), tableName);
  }

  /** Omits the dropped tables. */
  private List<String> listTableNames(Row row) {
    return TransactionTables.listIds(row.status()).stream()
        .flatMap(tableId -> context.getImage().catalog().findTable(tableId).stream())
        .map(Table::name)
        .sorted()
        .toList();
  }
}
