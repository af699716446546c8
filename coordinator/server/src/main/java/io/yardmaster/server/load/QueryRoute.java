package io.yardmaster.server.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.ImmutableMap;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.SqlSession;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.StatementRequest;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Runs one SQL statement, as change-data-capture connectors do for DDL and schema lookups. */
record QueryRoute(SessionManager sessions) implements BasicAuthentication.AuthenticatedRoute {
  private static final int MAX_REQUEST_BYTES = 256 * 1024;
  private static final long MAX_RESULT_BYTES = 1 << 20;
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call, Identity identity) {
    StatementRequest request =
        new StatementRequest(
            SqlText.tokenize(readStatement(call)),
            Collections.emptyList(),
            call.getPathParameter("db"));
    BufferedResult result = new BufferedResult();
    try (SqlSession session =
        sessions.openSession(sessions.allocateConnectionId(), identity, () -> {})) {
      session.executeStatement(request, result);
    }
    return HttpReply.ofSuccess(
            ImmutableMap.of(
                "type",
                result.columns.isEmpty() ? "exec_status" : "result_set",
                "meta",
                result.columns,
                "data",
                result.rows))
        .toFuture();
  }

  private static String readStatement(HttpCall call) {
    try {
      return JSON.readTree(call.body().readText(MAX_REQUEST_BYTES)).required("stmt").asText();
    } catch (IOException | IllegalArgumentException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a body {\"stmt\": \"...\"} of at most %d bytes, in UTF-8"
              .formatted(MAX_REQUEST_BYTES),
          e);
    }
  }

  private static final class BufferedResult implements ResultSink {
    final ArrayNode columns = JSON.createArrayNode();
    final ArrayNode rows = JSON.createArrayNode();
    private long byteCount;

    @Override
    public void acceptColumns(List<ResultColumn> resultColumns) {
      for (ResultColumn column : resultColumns) {
        columns.addObject().put("name", column.name()).put("type", Types.format(column.type()));
      }
    }

    @Override
    public void acceptRows(Batch batch) {
      byteCount += BatchCodec.getEncodedSize(batch);
      if (byteCount > MAX_RESULT_BYTES) {
        throw new YardmasterException(
            ErrorCode.LIMIT_EXCEEDED,
            "The result exceeds %d bytes; read it through the MySQL port"
                .formatted(MAX_RESULT_BYTES));
      }
      for (int row = 0; row < batch.getRowCount(); row++) {
        ArrayNode values = rows.addArray();
        for (int index = 0; index < batch.getColumnCount(); index++) {
          Vector column = batch.getColumn(index);
          values.addPOJO(
              column.getObject(row) instanceof Number number ? number : column.getText(row));
        }
      }
    }
  }
}
