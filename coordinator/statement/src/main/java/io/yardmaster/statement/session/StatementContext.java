package io.yardmaster.statement.session;

import static io.yardmaster.sql.Syntax.decodeName;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.ExplicitTransaction;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.grammar.SqlParser.QualifiedNameContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.Session.TransactionMode;
import io.yardmaster.statement.support.ScannedTables;
import io.yardmaster.statement.support.TableName;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One running statement: its snapshot, deadline and cancellation. Only {@link #cancelStatement} and
 * {@link #getText} may be called from another thread.
 */
public final class StatementContext implements AutoCloseable {
  /** Further warnings of a statement are dropped. */
  private static final int MAX_WARNING_COUNT = 16;

  private static final int MAX_WARNING_LENGTH = 256;

  private final Session session;
  private final StatementRequest request;
  private final ClusterContext cluster;
  private final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final RequestControl control;
  private final ParseTreeMemory parseTreeMemory;
  private final StatementTrace trace = new StatementTrace();
  private SessionVariables variables;
  private @Nullable MetadataImage image;
  private boolean read;
  private boolean write;
  private List<String> warnings = List.of();
  private boolean keepsWarnings;

  StatementContext(
      Session session, StatementRequest request, ClusterContext cluster, Admission admission) {
    this.session = session;
    this.request = request;
    this.cluster = cluster;
    this.variables = session.getVariables();
    this.read = request.text().isQuery();
    this.control = new RequestControl(admission, session.getIdentity().user(), getTimeout());
    this.parseTreeMemory = new ParseTreeMemory(admission, control);
  }

  public RequestControl getControl() {
    return control;
  }

  public ParseTreeMemory getParseTreeMemory() {
    return parseTreeMemory;
  }

  public StatementTrace getTrace() {
    return trace;
  }

  public ClusterContext getCluster() {
    return cluster;
  }

  public Identity getIdentity() {
    return session.getIdentity();
  }

  public int getConnectionId() {
    return session.getConnectionId();
  }

  public SqlText getText() {
    return request.text();
  }

  public List<@Nullable Object> getParameters() {
    return request.parameters();
  }

  public Optional<String> findCurrentDatabase() {
    return Optional.ofNullable(request.database());
  }

  public String getCurrentDatabase() {
    return findCurrentDatabase()
        .orElseThrow(
            () -> new YardmasterException(ErrorCode.NO_DATABASE_SELECTED, "No database selected"));
  }

  public Instant getStartTime() {
    return startTime;
  }

  public SessionVariables getVariables() {
    return variables;
  }

  public SessionVariables getGlobalVariables() {
    return session.getGlobalVariables();
  }

  public @Nullable Object getVariable(SqlExpression.Variable variable) {
    return switch (variable.scope()) {
      case USER -> variables.getUserValue(variable.name());
      case SESSION -> variables.getValue(SystemVariables.getByName(variable.name()));
      case GLOBAL ->
          session.getGlobalVariables().getValue(SystemVariables.getByName(variable.name()));
    };
  }

  public Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /**
   * Returns the time until the statement's deadline, or throws {@code TIMEOUT} or {@code
   * CANCELLED}.
   */
  public Duration getRemainingTime() {
    return control.getRemainingTime();
  }

  /** Returns the statement's snapshot. The first call takes the read barrier (S8). */
  public MetadataImage getImage() {
    return image == null ? pinImage(cluster.metadata().awaitReadBarrier()) : image;
  }

  /** Takes the snapshot of a statement that an operator needs to finish an upgrade. */
  public void pinImageAtAnyFeatureLevel() {
    var _ = pinImage(cluster.metadata().awaitCatchUp());
  }

  private MetadataImage pinImage(CompletableFuture<MetadataImage> barrier) {
    MetadataImage current = awaitResult(barrier);
    getIdentity().checkAccountExists(current);
    image = current;
    return current;
  }

  /** For work that has named no table, such as {@code SELECT 1}, and so needs no read barrier. */
  public MetadataImage getImageWithoutBarrier() {
    return image == null ? cluster.metadata().getImage() : image;
  }

  /** Makes {@link #getImage} take a new snapshot. */
  public void discardImage() {
    image = null;
  }

  public TableName resolveTableName(QualifiedNameContext name) {
    List<String> parts = TableName.removeCatalog(decodeName(name), 2);
    return new TableName(
        parts.size() == 1 ? getCurrentDatabase() : parts.getFirst(), parts.getLast());
  }

  public void checkPrivilege(Privilege privilege, TableName name) {
    getIdentity().checkPrivilege(getImage(), privilege, name.database(), name.table());
  }

  public void checkGlobalPrivilege(Privilege privilege) {
    getIdentity().checkGlobalPrivilege(getImage(), privilege);
  }

  /** Checks the privilege first, so that the error does not reveal whether the table exists. */
  public Table getTable(Privilege privilege, TableName name) {
    checkPrivilege(privilege, name);
    return getImage().catalog().getTable(name.database(), name.table());
  }

  /** Throws unless the database exists and the user has a privilege in it. */
  public void checkDatabaseAccess(String database) {
    if (!TableName.isInformationSchema(database)) {
      getIdentity().checkCanSee(getImage(), database, Identity.ALL);
      getImage().catalog().getDatabase(database);
    }
  }

  public void addWarning(String message) {
    if (warnings.size() < MAX_WARNING_COUNT) {
      warnings =
          Stream.concat(
                  warnings.stream(), Stream.of(Ascii.truncate(message, MAX_WARNING_LENGTH, "...")))
              .toList();
    }
  }

  public List<String> getWarnings() {
    return warnings;
  }

  /** Returns the warnings of the previous statement, which then outlast this one. */
  public List<String> keepPreviousWarnings() {
    keepsWarnings = true;
    return session.getWarnings();
  }

  public boolean isWrite() {
    return write;
  }

  /** Declares that the statement only reads, and so has the timeout of a query. */
  public void beginRead() {
    read = true;
    control.setTimeout(getTimeout());
  }

  /** Declares that the statement changes data or metadata, and throws if the session may not. */
  public void beginWrite() {
    write = true;
    if (variables.isEnabled(SystemVariables.READ_ONLY)) {
      throw new YardmasterException(
          ErrorCode.INVALID_TRANSACTION_STATE, "Cannot write while transaction_read_only=1");
    }
    if (session.getTransactionMode() == TransactionMode.READ_ONLY) {
      throw new YardmasterException(
          ErrorCode.INVALID_TRANSACTION_STATE, "Cannot write in a READ ONLY transaction");
    }
  }

  /** Throws if {@code plan} reads a table with uncommitted rows of this session, which it lacks. */
  public void checkReadsNoUncommittedRows(LogicalPlan plan) {
    ExplicitTransaction transaction = session.findWritingTransaction().orElse(null);
    if (transaction != null
        && ScannedTables.collectIds(plan).stream().anyMatch(transaction::writesTable)) {
      throw ExplicitTransaction.createRefusal("Reading a table that the transaction has written");
    }
  }

  /** Notes that rows were committed, which a later ROLLBACK must not pretend to undo. */
  public void markRowsCommitted() {
    if (!variables.isEnabled(SystemVariables.AUTOCOMMIT)) {
      session.setTransactionMode(TransactionMode.WRITTEN);
    }
  }

  /** Ignores cancellation and the deadline, because the client must learn the true outcome. */
  @CanIgnoreReturnValue
  public Outcome executeCommand(Command.Builder command) {
    return Futures.await(cluster.master().execute(command.build()));
  }

  /**
   * Waits for {@code future}, the deadline or a cancellation. It leaves {@code future} unchanged.
   */
  public <T> T awaitResult(CompletableFuture<T> future) {
    return control.awaitResult(future);
  }

  /** {@code action} must not block. It runs at once if the statement is already cancelled. */
  public void runOnCancellation(Runnable action) {
    cancellation.thenRun(action);
  }

  @Override
  public void close() {
    parseTreeMemory.releaseResults();
    session.endStatement(keepsWarnings ? session.getWarnings() : warnings);
  }

  public Session getSession() {
    return session;
  }

  void setVariables(SessionVariables newVariables) {
    variables = newVariables;
    control.setTimeout(getTimeout());
  }

  void cancelStatement() {
    control.cancel();
    cancellation.complete(true);
  }

  private Duration getTimeout() {
    if (!read) {
      return variables.getSeconds(SystemVariables.INSERT_TIMEOUT);
    }
    long millis = variables.getInteger(SystemVariables.MAX_EXECUTION_TIME);
    return millis > 0
        ? Duration.ofMillis(millis)
        : variables.getSeconds(SystemVariables.QUERY_TIMEOUT);
  }
}
