package io.yardmaster.statement.session;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.ExplicitTransaction;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.StatementRedactor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one connection. Its own thread changes it; any thread may list or kill it. */
public final class Session {
  /** Outside BEGIN and COMMIT every statement commits by itself, whatever the client believes. */
  enum TransactionMode {
    NONE,
    /** After BEGIN. INSERTs wait for the COMMIT, and other writes are refused. */
    EXPLICIT,
    /** Writes are refused until the next COMMIT or ROLLBACK. */
    READ_ONLY,
    /** After a write without autocommit. ROLLBACK fails, since it cannot undo that write. */
    WRITTEN
  }

  private final int connectionId;
  private final Identity identity;
  private final SessionVariables configuredVariables;
  private final Runnable disconnectAction;
  private final Reservation variableMemory;
  private volatile @Nullable String database;
  private volatile @Nullable StatementContext runningStatement;
  private volatile long lastActivityNanos = System.nanoTime();
  private volatile boolean closed;
  private SettingOverrides overrides = SettingOverrides.getDefaultInstance();
  private SessionVariables globalVariables;
  private SessionVariables variables;
  private TransactionMode transactionMode = TransactionMode.NONE;
  private @Nullable String transactionLabel;

  /** From the first INSERT after BEGIN. */
  private volatile @Nullable ExplicitTransaction transaction;

  private boolean expectsMysqlDatabase;
  private boolean assumesWriteLock;

  /** Those of the last statement other than SHOW WARNINGS. */
  private List<String> warnings = List.of();

  /** {@code disconnectAction} closes the client's connection, from any thread. */
  public Session(
      int connectionId,
      Identity identity,
      SessionVariables globalVariables,
      Admission admission,
      Runnable disconnectAction) {
    this.connectionId = connectionId;
    this.identity = identity;
    this.configuredVariables = globalVariables;
    this.globalVariables = globalVariables;
    this.variables = globalVariables;
    this.disconnectAction = disconnectAction;
    this.variableMemory = new Reservation(admission.getMemory(MemoryShare.SESSION_STATE));
  }

  public int getConnectionId() {
    return connectionId;
  }

  public Identity getIdentity() {
    return identity;
  }

  public @Nullable String getDatabase() {
    return database;
  }

  public SessionVariables getVariables() {
    return variables;
  }

  /** Has the effect of SET NAMES. */
  public void setCharacterSet(CharacterSet characterSet) {
    variables = variables.withCharacterSet(characterSet.getSqlName());
  }

  /** Takes note of the attributes by which the client has described itself. */
  public void setClientAttributes(Map<String, String> attributes) {
    expectsMysqlDatabase = MysqlDatabase.isExpectedBy(attributes);
  }

  /** Takes note of a command whose text {@code sql} has only comments. */
  public void recordEmptyCommand(String sql) {
    expectsMysqlDatabase |= sql.contains(MysqlDatabase.MYSQLDUMP_COMMENT);
  }

  /** Throws if {@code rollback} cannot undo a write. The transaction ends in either case. */
  public void endTransaction(boolean rollback) {
    TransactionMode mode = transactionMode;
    transactionMode = TransactionMode.NONE;
    closeTransaction();
    if (rollback && mode == TransactionMode.WRITTEN) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "ROLLBACK of writes is not supported: each one committed when it returned, even with autocommit=0");
    }
  }

  public boolean isAfterBegin() {
    return transactionMode == TransactionMode.EXPLICIT;
  }

  /**
   * Returns the transaction that BEGIN has started, which the first call creates from its label.
   */
  public synchronized ExplicitTransaction openTransaction(
      Function<String, ExplicitTransaction> factory) {
    ExplicitTransaction opened = transaction;
    if (opened == null) {
      opened =
          factory.apply(transactionLabel == null ? UUID.randomUUID().toString() : transactionLabel);
      transaction = opened;
    }
    if (closed) {
      opened.close();
    }
    return opened;
  }

  /** Returns the transaction that a COMMIT would have to commit. */
  public Optional<ExplicitTransaction> findWritingTransaction() {
    return Optional.ofNullable(transaction).filter(ExplicitTransaction::hasWrites);
  }

  /** Throws if the transaction has rows, which {@code statement} would commit in MySQL. */
  void requireNoUncommittedRows(String statement) {
    if (findWritingTransaction().isPresent()) {
      throw new YardmasterException(
          ErrorCode.INVALID_TRANSACTION_STATE,
          "Cannot run %s in a transaction that has written rows; send COMMIT or ROLLBACK first"
              .formatted(statement));
    }
  }

  void beginTransaction(TransactionMode mode, @Nullable String label) {
    closeTransaction();
    transactionMode = mode;
    transactionLabel = label;
  }

  private synchronized void closeTransaction() {
    Optional.ofNullable(transaction).ifPresent(ExplicitTransaction::close);
    transaction = null;
  }

  /** Returns the text of the running statement, without passwords. */
  public Optional<String> findRunningText() {
    return Optional.ofNullable(runningStatement)
        .map(statement -> StatementRedactor.redactText(statement.getText().sql()));
  }

  /** Returns the time since the last statement began or ended. */
  public Duration getTimeInState() {
    return Duration.ofNanos(System.nanoTime() - lastActivityNanos);
  }

  /** Starts a statement, which lasts until the context is closed. */
  public StatementContext beginStatement(
      StatementRequest request, ClusterContext cluster, Admission admission) {
    followOverrides(cluster.metadata().getImage().cluster().getSettingOverrides());
    StatementContext statement = new StatementContext(this, request, cluster, admission);
    lastActivityNanos = System.nanoTime();
    runningStatement = statement;
    if (closed) {
      statement.cancelStatement();
    }
    return statement;
  }

  /** Unlike in MySQL, SET GLOBAL reaches open sessions, since pools keep theirs for hours. */
  private void followOverrides(SettingOverrides newOverrides) {
    if (!newOverrides.equals(overrides)) {
      overrides = newOverrides;
      globalVariables = configuredVariables.withOverrides(newOverrides.getVariablesMap());
      variables = variables.withGlobalValuesOf(globalVariables);
    }
  }

  List<String> getWarnings() {
    return warnings;
  }

  void endStatement(List<String> statementWarnings) {
    warnings = statementWarnings;
    runningStatement = null;
    lastActivityNanos = System.nanoTime();
  }

  void cancelStatement() {
    StatementContext statement = runningStatement;
    if (statement != null) {
      statement.cancelStatement();
    }
  }

  void disconnectClient() {
    disconnectAction.run();
  }

  /** Cancels the running statement and any that the client has already sent. */
  synchronized void markClosed() {
    closed = true;
    variableMemory.release();
    // It stays the session's, so that a COMMIT that was already sent fails.
    Optional.ofNullable(transaction).ifPresent(ExplicitTransaction::close);
    cancelStatement();
  }

  SessionVariables getGlobalVariables() {
    return globalVariables;
  }

  /** Throws {@code OVERLOADED} if the user variables do not fit in memory. */
  synchronized void setVariables(SessionVariables newVariables) {
    long byteCount = closed ? 0 : newVariables.estimateUserBytes();
    variableMemory.growTo(byteCount);
    variableMemory.shrinkTo(byteCount);
    variables = newVariables;
  }

  void setDatabase(String newDatabase) {
    database = newDatabase;
  }

  /** Returns whether a COMMIT or ROLLBACK is due, which some drivers send only if told so. */
  public boolean isInTransaction() {
    return transactionMode != TransactionMode.NONE;
  }

  boolean expectsMysqlDatabase() {
    return expectsMysqlDatabase;
  }

  boolean assumesWriteLock() {
    return assumesWriteLock;
  }

  void setAssumesWriteLock(boolean isAssumed) {
    assumesWriteLock = isAssumed;
  }

  /** Returns whether a write has committed since the last COMMIT, with autocommit disabled. */
  public boolean hasCommittedWrites() {
    return transactionMode == TransactionMode.WRITTEN;
  }

  TransactionMode getTransactionMode() {
    return transactionMode;
  }

  void setTransactionMode(TransactionMode mode) {
    transactionMode = mode;
  }
}
