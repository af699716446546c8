package io.yardmaster.server.mysql;

import static io.yardmaster.statement.support.Errors.createError;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.SqlSession;
import io.yardmaster.statement.session.CharacterSet;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.StatementRequest;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.SqlQuoting;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The command phase of one session. A reset or a change of user starts a new instance. */
final class CommandProcessor implements AutoCloseable {
  private static final int COM_INIT_DB = 0x02;
  private static final int COM_QUERY = 0x03;
  private static final int COM_FIELD_LIST = 0x04;
  private static final int COM_STATISTICS = 0x09;
  private static final int COM_PROCESS_KILL = 0x0C;
  private static final int COM_PING = 0x0E;
  private static final int COM_STMT_PREPARE = 0x16;
  private static final int COM_STMT_EXECUTE = 0x17;
  private static final int COM_STMT_SEND_LONG_DATA = 0x18;
  private static final int COM_STMT_CLOSE = 0x19;
  private static final int COM_STMT_RESET = 0x1A;
  private static final int COM_SET_OPTION = 0x1B;
  private static final int COM_STMT_FETCH = 0x1C;
  private static final int CURSOR_TYPE_READ_ONLY = 1;
  private static final int OPTION_MULTI_STATEMENTS_ON = 0;
  private static final int MAX_PREPARED_STATEMENTS = 4_096;
  private static final int MAX_PARAMETER_COUNT = 0xFFFF;

  private final SqlSession session;
  private final PacketChannel packets;
  private final ResponseWriter responses;
  private final ServerResources resources;
  private final Map<Integer, PreparedStatement> preparedStatements = new HashMap<>();
  private boolean allowsMultipleStatements;
  private int lastStatementId;

  CommandProcessor(
      SqlSession session,
      PacketChannel packets,
      ResponseWriter responses,
      ServerResources resources,
      boolean allowsMultipleStatements,
      int lastStatementId) {
    this.lastStatementId = lastStatementId;
    this.session = session;
    this.packets = packets;
    this.responses = responses;
    this.resources = resources;
    this.allowsMultipleStatements = allowsMultipleStatements;
  }

  SqlSession getSession() {
    return session;
  }

  boolean allowsMultipleStatements() {
    return allowsMultipleStatements;
  }

  int getLastStatementId() {
    return lastStatementId;
  }

  CharacterSet getCharacterSet() {
    return session.getState().getVariables().getClientCharacterSet();
  }

  void processCommand(int command, ByteBuf payload) {
    switch (command) {
      case COM_QUERY -> executeQuery(QueryText.decode(payload, getCharacterSet()));
      case COM_INIT_DB -> useDatabase(WireFormat.decodeText(payload, getCharacterSet()));
      case COM_PROCESS_KILL -> executeText("KILL " + payload.readUnsignedIntLE());
      case COM_FIELD_LIST ->
          listFields(
              WireFormat.decodeText(WireFormat.readNullTerminated(payload), getCharacterSet()));
      case COM_STATISTICS -> writeStatistics();
      case COM_PING -> writeOk();
      case COM_SET_OPTION -> {
        allowsMultipleStatements = payload.readShortLE() == OPTION_MULTI_STATEMENTS_ON;
        responses.writeEndOfRows(getStatus());
      }
      case COM_STMT_PREPARE -> prepareStatement(QueryText.decode(payload, getCharacterSet()));
      case COM_STMT_EXECUTE -> executePrepared(getPreparedStatement(payload.readIntLE()), payload);
      case COM_STMT_FETCH ->
          fetchRows(getPreparedStatement(payload.readIntLE()), payload.readUnsignedIntLE());
      case COM_STMT_RESET -> {
        PreparedStatement statement = getPreparedStatement(payload.readIntLE());
        statement.discardLongData();
        statement.closeCursor();
        writeOk();
      }
      // These two have no response, not even for an unknown statement.
      case COM_STMT_SEND_LONG_DATA ->
          Optional.ofNullable(preparedStatements.get(payload.readIntLE()))
              .ifPresent(
                  statement -> statement.appendLongData(payload.readUnsignedShortLE(), payload));
      case COM_STMT_CLOSE -> {
        Optional.ofNullable(preparedStatements.remove(payload.readIntLE()))
            .ifPresent(PreparedStatement::close);
        updateMaxPreparedLength();
      }
      default ->
          throw new ProtocolException(
              MysqlError.UNKNOWN_COMMAND, "Command 0x%02X is not supported".formatted(command));
    }
  }

  /** Selects {@code database} unless it is empty, and responds with OK. */
  void useDatabase(String database) {
    if (database.isEmpty()) {
      writeOk();
    } else {
      executeText("USE " + SqlQuoting.quoteIdentifier(database));
    }
  }

  @Override
  public void close() {
    preparedStatements.values().forEach(PreparedStatement::close);
    preparedStatements.clear();
    updateMaxPreparedLength();
    session.close();
  }

  private void executeText(String sql) {
    executeStatement(session.createRequest(SqlText.tokenize(sql)), RowFormat.TEXT, 0);
  }

  private void executeQuery(QueryText query) {
    List<SqlText> statements = query.text().splitStatements();
    if (statements.isEmpty()) {
      session.getState().recordEmptyCommand(query.text().sql());
      writeOk();
    } else if (statements.size() > 1 && !allowsMultipleStatements) {
      throw createError(
          ErrorCode.SYNTAX_ERROR,
          "The text has %d statements, but the client has not enabled multiple statements",
          statements.size());
    }
    int firstTrailingQueryIndex = statements.size();
    while (firstTrailingQueryIndex > 0 && statements.get(firstTrailingQueryIndex - 1).isQuery()) {
      firstTrailingQueryIndex--;
    }
    // Each of several statements has a copy of its text and tokens.
    long copyCount = Math.min(statements.size(), 2);
    for (int index = 0; index < statements.size(); index++) {
      if (index == firstTrailingQueryIndex) {
        packets
            .getCommandMemory()
            .shrinkToQuery(
                copyCount * query.text().sql().length(), copyCount * query.text().getTokenCount());
      }
      query.checkEncoding(statements.get(index), getCharacterSet());
      executeStatement(
          session.createRequest(statements.get(index)),
          RowFormat.TEXT,
          index + 1 < statements.size() ? ResponseWriter.STATUS_MORE_RESULTS : 0);
    }
  }

  private void executePrepared(PreparedStatement statement, ByteBuf payload) {
    long length = (long) statement.getTextLength() + payload.readableBytes();
    statement.closeCursor();
    boolean requestsCursor = (payload.getByte(payload.readerIndex()) & CURSOR_TYPE_READ_ONLY) != 0;
    // First, because the client does not repeat the parameter types after a rejection.
    List<@Nullable Object> parameters = statement.readParameters(payload, getCharacterSet());
    TextMemory memory = packets.getCommandMemory();
    if (!memory.isReserved()) {
      memory.reserveText(length);
    }
    SqlText text = statement.getText();
    if (text.isQuery()) {
      memory.shrinkToQuery(length, text.getTokenCount());
    }
    StatementRequest request = new StatementRequest(text, parameters, statement.getDatabase());
    if (requestsCursor) {
      executeIntoCursor(request, statement);
    } else {
      executeStatement(request, RowFormat.BINARY, 0);
    }
  }

  private void executeIntoCursor(StatementRequest request, PreparedStatement statement) {
    ResponseWriter.CursorResponse response =
        responses
        .new CursorResponse(
            statement.openCursor(resources.admission().getSpillSpace(), createReservation()));
    boolean isOpen = false;
    try {
      isOpen = response.finishResponse(runStatement(request, response), getStatus());
    } finally {
      if (!isOpen) {
        statement.closeCursor();
      }
    }
  }

  private void fetchRows(PreparedStatement statement, long maxRowCount) {
    ResultCursor cursor = statement.getCursor();
    boolean hasRows = false;
    try {
      cursor.sendRows(maxRowCount, packets);
      hasRows = cursor.hasRows();
    } finally {
      if (!hasRows) {
        statement.closeCursor();
      }
    }
    responses.writeEndOfRows(
        getStatus()
            | (hasRows
                ? ResponseWriter.STATUS_CURSOR_EXISTS
                : ResponseWriter.STATUS_LAST_ROW_SENT));
  }

  private void updateMaxPreparedLength() {
    packets.setMaxPreparedLength(
        preparedStatements.values().stream()
            .mapToInt(PreparedStatement::getTextLength)
            .max()
            .orElse(0));
  }

  private void executeStatement(StatementRequest request, RowFormat format, int extraStatus) {
    ResponseWriter.StatementResponse response =
        responses.beginResponse(format, getStatus() | extraStatus);
    StatementResult result = runStatement(request, response);
    response.finishResponse(result, getStatus() | extraStatus);
  }

  private StatementResult runStatement(StatementRequest request, ResultSink sink) {
    SessionTracker tracker = SessionTracker.captureState(session.getState());
    StatementResult result = session.executeStatement(request, sink);
    if (!request.text().isQuery()) {
      responses.setStateChanges(tracker.encodeChanges(session.getState()));
    }
    responses.setCharacterSet(session.getState().getVariables().getResultCharacterSet());
    return result;
  }

  private void prepareStatement(QueryText query) {
    SqlText text = query.text();
    query.checkEncoding(text, getCharacterSet());
    SqlLimits.checkLimit("the parameter count", text.parameterCount(), MAX_PARAMETER_COUNT);
    if (preparedStatements.size() >= MAX_PREPARED_STATEMENTS) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "A connection can have at most %d prepared statements",
          MAX_PREPARED_STATEMENTS);
    }
    List<ResultColumn> columns = session.describeStatement(text);
    preparedStatements.put(
        ++lastStatementId,
        new PreparedStatement(text, session.getState().getDatabase(), createReservation()));
    updateMaxPreparedLength();
    responses.writePrepareOk(lastStatementId, text.parameterCount(), columns, getStatus());
  }

  private Reservation createReservation() {
    Session state = session.getState();
    return resources
        .admission()
        .createPreparedStatementReservation(state.getIdentity().user(), state.getConnectionId());
  }

  private PreparedStatement getPreparedStatement(int statementId) {
    PreparedStatement statement = preparedStatements.get(statementId);
    if (statement == null) {
      throw new ProtocolException(
          MysqlError.UNKNOWN_STATEMENT_HANDLER,
          "Unknown prepared statement: statementId=" + statementId);
    }
    return statement;
  }

  private void listFields(String table) {
    SqlText query = SqlText.tokenize("SELECT * FROM " + SqlQuoting.quoteIdentifier(table));
    responses.writeFieldList(session.describeStatement(query), getStatus());
  }

  private void writeStatistics() {
    long uptimeSeconds =
        Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()).toSeconds();
    packets
        .beginPacket()
        .writeCharSequence(
            "Uptime: %d  Threads: %d"
                .formatted(uptimeSeconds, resources.sessions().listSessions().size()),
            UTF_8);
    packets.endPacket();
  }

  private void writeOk() {
    responses.writeOk(StatementResult.EMPTY, getStatus());
  }

  private int getStatus() {
    Session state = session.getState();
    boolean isAutocommit = state.getVariables().isEnabled(SystemVariables.AUTOCOMMIT);
    return (isAutocommit ? ResponseWriter.STATUS_AUTOCOMMIT : 0)
        | (state.isInTransaction() ? ResponseWriter.STATUS_IN_TRANSACTION : 0);
  }
}
