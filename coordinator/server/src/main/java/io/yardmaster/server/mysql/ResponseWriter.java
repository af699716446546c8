package io.yardmaster.server.mysql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.statement.session.CharacterSet;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.StatementResult;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes OK, ERR and result set packets. */
final class ResponseWriter {
  static final int STATUS_IN_TRANSACTION = 0x0001;
  static final int STATUS_AUTOCOMMIT = 0x0002;
  static final int STATUS_MORE_RESULTS = 0x0008;
  static final int STATUS_CURSOR_EXISTS = 0x0040;
  static final int STATUS_LAST_ROW_SENT = 0x0080;

  private static final Logger logger = LoggerFactory.getLogger(ResponseWriter.class);
  private static final int STATUS_SESSION_STATE_CHANGED = 0x4000;
  private static final byte[] NO_STATE_CHANGES = {};
  private static final int OK_HEADER = 0x00;
  private static final int EOF_HEADER = 0xFE;
  private static final int ERROR_HEADER = 0xFF;
  private static final int COLUMN_FIXED_FIELDS_LENGTH = 12;

  private static final int MAX_MESSAGE_LENGTH = 2_000;
  private static final ResultColumn PARAMETER_COLUMN = new ResultColumn("?", Types.STRING);
  private static final ResultColumn.Origin NO_ORIGIN =
      new ResultColumn.Origin("", "", ColumnDefinition.getDefaultInstance());

  private final PacketChannel packets;
  private final Handshake handshake;
  private CharacterSet characterSet = CharacterSet.UTF8MB4;
  private byte[] stateChanges = NO_STATE_CHANGES;

  ResponseWriter(PacketChannel packets, Handshake handshake) {
    this.packets = packets;
    this.handshake = handshake;
  }

  /** Writes the response to one statement: a result set if it has columns, and otherwise OK. */
  final class StatementResponse implements ResultSink {
    private final RowFormat format;
    private final int initialStatus;
    private List<ColumnType> types = List.of();

    private StatementResponse(RowFormat format, int initialStatus) {
      this.format = format;
      this.initialStatus = initialStatus;
    }

    @Override
    public void acceptColumns(List<ResultColumn> columns) {
      packets.getCommandMemory().beginResult();
      types = getTypes(columns);
      writeColumnCount(columns);
      writeColumnBlock(columns, initialStatus);
    }

    @Override
    public void acceptRows(Batch batch) {
      Vector[] columns = getVectors(batch);
      for (int row = 0; row < batch.getRowCount(); row++) {
        format.writeRow(packets.beginPacket(), columns, types, row, characterSet);
        packets.endPacket();
      }
    }

    void finishResponse(StatementResult result, int status) {
      if (!types.isEmpty()) {
        writeEndOfRows(status, result.warningCount());
      } else {
        writeOk(result, status);
      }
    }
  }

  /**
   * Puts a statement's rows into a cursor. Drivers disagree on the packets of a declined cursor, so
   * none is declined.
   */
  final class CursorResponse implements ResultSink {
    private final ResultCursor cursor;
    private List<ResultColumn> columns = List.of();
    private List<ColumnType> types = List.of();

    CursorResponse(ResultCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public void acceptColumns(List<ResultColumn> resultColumns) {
      columns = resultColumns;
      types = getTypes(columns);
    }

    @Override
    public void acceptRows(Batch batch) {
      Vector[] vectors = getVectors(batch);
      ByteBuf encodedRow = Unpooled.buffer();
      for (int row = 0; row < batch.getRowCount(); row++) {
        RowFormat.BINARY.writeRow(encodedRow.clear(), vectors, types, row, characterSet);
        cursor.appendRow(encodedRow);
      }
    }

    /** Returns whether the statement had a result set, and so has opened the cursor. */
    boolean finishResponse(StatementResult result, int status) {
      if (columns.isEmpty()) {
        writeOk(result, status);
        return false;
      }
      writeColumnCount(columns);
      writeColumns(columns);
      writeEndOfRows(status | STATUS_CURSOR_EXISTS);
      return true;
    }
  }

  void setCharacterSet(CharacterSet resultCharacterSet) {
    characterSet = resultCharacterSet;
  }

  /** The next OK packet reports {@code changes}, if the client tracks the session's state. */
  void setStateChanges(byte[] changes) {
    if (handshake.getCapabilities().contains(Capabilities.SESSION_TRACK)) {
      stateChanges = changes;
    }
  }

  StatementResponse beginResponse(RowFormat format, int status) {
    return new StatementResponse(format, status);
  }

  void writeOk(StatementResult result, int status) {
    writeOkPacket(OK_HEADER, result, status);
  }

  void writeEndOfRows(int status) {
    writeEndOfRows(status, /* warningCount= */ 0);
  }

  private void writeEndOfRows(int status, int warningCount) {
    if (handshake.getCapabilities().contains(Capabilities.DEPRECATE_EOF)) {
      writeOkPacket(EOF_HEADER, new StatementResult(0, "", warningCount), status);
    } else {
      packets.beginPacket().writeByte(EOF_HEADER).writeShortLE(warningCount).writeShortLE(status);
      packets.endPacket();
    }
  }

  void writePrepareOk(int statementId, int parameterCount, List<ResultColumn> columns, int status) {
    packets
        .beginPacket()
        .writeByte(OK_HEADER)
        .writeIntLE(statementId)
        .writeShortLE(columns.size())
        .writeShortLE(parameterCount)
        .writeZero(3); // A filler and the warning count.
    packets.endPacket();
    writeColumnBlock(Collections.nCopies(parameterCount, PARAMETER_COLUMN), status);
    writeColumnBlock(columns, status);
  }

  void writeFieldList(List<ResultColumn> columns, int status) {
    for (ResultColumn column : columns) {
      beginColumnPacket(column).writeByte(WireFormat.NULL_MARKER); // No default value.
      packets.endPacket();
    }
    writeEndOfRows(status);
  }

  /** An error is also valid in the middle of a result set, which it ends. */
  void writeError(RuntimeException failure) {
    switch (failure) {
      case ConnectionClosedException e -> throw e;
      case ProtocolException e -> writeError(e.getError(), String.valueOf(e.getMessage()));
      case IndexOutOfBoundsException _ ->
          writeError(MysqlError.MALFORMED_PACKET, "Malformed packet: a field is truncated");
      default -> {
        YardmasterException error = YardmasterException.from(failure);
        if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
          logger.error("A MySQL command failed", error);
        }
        writeError(MysqlError.fromException(error), error.getMessage());
      }
    }
  }

  private void writeError(MysqlError error, String message) {
    packets
        .beginPacket()
        .writeByte(ERROR_HEADER)
        .writeShortLE(error.getNumber())
        .writeBytes(
            characterSet.encodeMetadata(
                "#" + error.getSqlState() + Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...")));
    packets.endPacket();
  }

  private void writeOkPacket(int header, StatementResult result, int status) {
    ByteBuf output = packets.beginPacket().writeByte(header);
    WireFormat.writeLength(output, result.rowCount());
    WireFormat.writeLength(output, 0); // The last insert id.
    boolean hasStateChanges = stateChanges.length > 0;
    output.writeShortLE(hasStateChanges ? status | STATUS_SESSION_STATE_CHANGED : status);
    output.writeShortLE(result.warningCount());
    if (hasStateChanges || !result.info().isEmpty()) {
      WireFormat.writeLengthEncoded(output, characterSet.encodeMetadata(result.info()));
    }
    if (hasStateChanges) {
      WireFormat.writeLengthEncoded(output, stateChanges);
      stateChanges = NO_STATE_CHANGES;
    }
    packets.endPacket();
  }

  private List<ColumnType> getTypes(List<ResultColumn> columns) {
    return columns.stream().map(column -> ColumnType.fromColumn(column, characterSet)).toList();
  }

  private static Vector[] getVectors(Batch batch) {
    Vector[] vectors = new Vector[batch.getColumnCount()];
    Arrays.setAll(vectors, batch::getColumn);
    return vectors;
  }

  private void writeColumnCount(List<ResultColumn> columns) {
    WireFormat.writeLength(packets.beginPacket(), columns.size());
    packets.endPacket();
  }

  private void writeColumns(List<ResultColumn> columns) {
    for (ResultColumn column : columns) {
      beginColumnPacket(column);
      packets.endPacket();
    }
  }

  private void writeColumnBlock(List<ResultColumn> columns, int status) {
    writeColumns(columns);
    if (!columns.isEmpty() && !handshake.getCapabilities().contains(Capabilities.DEPRECATE_EOF)) {
      writeEndOfRows(status);
    }
  }

  @CanIgnoreReturnValue
  private ByteBuf beginColumnPacket(ResultColumn column) {
    ResultColumn.Origin origin = requireNonNullElse(column.origin(), NO_ORIGIN);
    ColumnType type = ColumnType.fromColumn(column, characterSet);
    ByteBuf output = packets.beginPacket();
    for (String name :
        List.of(
            "def",
            origin.database(),
            column.tableAlias(),
            origin.table(),
            column.name(),
            origin.definition().getName())) {
      WireFormat.writeLengthEncoded(output, characterSet.encodeMetadata(name));
    }
    return output
        .writeByte(COLUMN_FIXED_FIELDS_LENGTH)
        .writeShortLE(type.getCollation(characterSet))
        .writeIntLE(type.length())
        .writeByte(type.code())
        .writeShortLE(0) // No flags: an outer join can put NULL into any column.
        .writeByte(type.decimals())
        .writeShortLE(0);
  }
}
