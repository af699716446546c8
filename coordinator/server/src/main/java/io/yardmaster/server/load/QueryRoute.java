package io.yardmaster.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Utf8;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.admission.UnreadMemory;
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
import io.yardmaster.statement.session.StatementResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Runs one SQL statement, as change-data-capture connectors do for DDL and schema lookups. */
record QueryRoute(SessionManager sessions, Admission admission)
    implements BasicAuthentication.AuthenticatedRoute {
  private static final int MAX_REQUEST_BYTES = 256 * 1024;
  private static final long MAX_RESULT_BYTES = 1 << 20;

  /** Rows are kept as JSON in chunks of about this length. A shorter result reserves nothing. */
  private static final int CHUNK_LENGTH = 16 << 10;

  /** The chunks, at up to two bytes a character, the serializer's buffers, and the reply. */
  private static final int COPIES_PER_RESULT = 4;

  /** A table of canonical keys would retain those of all requests. */
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build());

  @Override
  public CompletionStage<HttpReply> handleCall(HttpCall call, Identity identity) {
    BufferedResult result = new BufferedResult(new UnreadMemory(admission, identity.user()));
    boolean hasReply = false;
    try {
      String info = executeStatement(call, identity, result).info();
      ObjectNode data = JSON.createObjectNode();
      data.put("type", result.columns.isEmpty() ? "exec_status" : "result_set");
      data.set("meta", result.columns);
      data.set("data", result.rows);
      if (!info.isEmpty()) {
        data.put("info", info);
      }
      HttpReply reply = HttpReply.ofSuccess(data);
      hasReply = true;
      return reply.withWriteListener(result.memory::release).toFuture();
    } finally {
      if (!hasReply) {
        result.memory.release();
      }
    }
  }

  private StatementResult executeStatement(HttpCall call, Identity identity, ResultSink sink) {
    try (TextMemory memory = new TextMemory(admission, identity.user());
        SqlSession session =
            sessions.openSession(sessions.allocateConnectionId(), identity, () -> {})) {
      long length = call.body().estimateLength();
      memory.reserveText(length == 0 ? MAX_REQUEST_BYTES : Math.min(length, MAX_REQUEST_BYTES));
      SqlText text = SqlText.tokenize(readStatement(call));
      if (text.isQuery()) {
        memory.shrinkToQuery(text.sql().length(), text.getTokenCount());
      }
      return session.executeStatement(
          new StatementRequest(text, Collections.emptyList(), call.getPathParameter("db")), sink);
    }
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
    final UnreadMemory memory;
    private long byteCount;
    private long textBytes;

    BufferedResult(UnreadMemory memory) {
      this.memory = memory;
    }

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
      for (int row = 0; row < batch.getRowCount(); ) {
        StringBuilder text = new StringBuilder();
        while (row < batch.getRowCount() && text.length() < CHUNK_LENGTH) {
          text.append(text.isEmpty() ? "" : ",").append(formatRow(batch, row++));
        }
        textBytes += Utf8.encodedLength(text);
        if (textBytes > CHUNK_LENGTH) {
          memory.growTo(COPIES_PER_RESULT * textBytes);
        }
        rows.addRawValue(new RawValue(text.toString()));
      }
    }

    private static String formatRow(Batch batch, int row) {
      List<@Nullable Object> values = new ArrayList<>(batch.getColumnCount());
      for (int index = 0; index < batch.getColumnCount(); index++) {
        Vector column = batch.getColumn(index);
        values.add(column.getObject(row) instanceof Number number ? number : column.getText(row));
      }
      try {
        return new String(JSON.writeValueAsBytes(values), UTF_8);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
