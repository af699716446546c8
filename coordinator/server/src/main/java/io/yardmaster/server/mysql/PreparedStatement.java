package io.yardmaster.server.mysql;

import static io.yardmaster.statement.support.Errors.checkValid;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillSpace;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.session.CharacterSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server-side prepared statement. It keeps only the text: each execution finds its plan in the
 * shared plan cache, so it follows schema changes and privileges like any other statement.
 */
final class PreparedStatement implements AutoCloseable {
  private static final int OVERHEAD_BYTES = 256;

  private final String sql;
  private final int parameterCount;
  private final @Nullable String database;
  private final Reservation memory;
  private final Map<Integer, ByteBuf> longData = new HashMap<>();
  private int @Nullable [] parameterTypes;
  private long longDataBytes;
  private @Nullable YardmasterException longDataFailure;
  private @Nullable ResultCursor cursor;

  /** {@code database} resolves unqualified names, even after the session has left it. */
  PreparedStatement(SqlText text, @Nullable String database, Reservation memory) {
    this.sql = text.sql();
    this.parameterCount = text.parameterCount();
    this.database = database;
    this.memory = memory;
    memory.growTo(getRetainedBytes());
  }

  int getTextLength() {
    return sql.length();
  }

  SqlText getText() {
    return SqlText.tokenize(sql);
  }

  @Nullable String getDatabase() {
    return database;
  }

  /** {@code COM_STMT_SEND_LONG_DATA} has no response, so a failure is kept for the execution. */
  void appendLongData(int parameterIndex, ByteBuf data) {
    int byteCount = data.readableBytes() + OVERHEAD_BYTES;
    try {
      checkValid(
          parameterIndex < parameterCount,
          "Long data for parameterIndex=%d, but parameterCount=%d",
          parameterIndex,
          parameterCount);
      SqlLimits.checkLimit(
          "the length of the parameters", longDataBytes + byteCount, Packet.MAX_COMMAND_LENGTH);
      memory.growTo(getRetainedBytes() + longDataBytes + byteCount);
      longDataBytes += byteCount;
      longData.computeIfAbsent(parameterIndex, _ -> Unpooled.buffer(0)).writeBytes(data);
    } catch (YardmasterException e) {
      longDataFailure = e;
    }
  }

  /** Reads the rest of a {@code COM_STMT_EXECUTE} packet, and consumes the long data. */
  List<@Nullable Object> readParameters(ByteBuf payload, CharacterSet characterSet) {
    try {
      payload.skipBytes(Byte.BYTES + Integer.BYTES); // The flags and the iteration count.
      return parameterCount == 0 ? new ArrayList<>() : readValues(payload, characterSet);
    } finally {
      discardLongData();
    }
  }

  void discardLongData() {
    memory.shrinkTo(getRetainedBytes());
    longData.clear();
    longDataBytes = 0;
    longDataFailure = null;
  }

  ResultCursor openCursor(SpillSpace spillSpace, Reservation cursorMemory) {
    closeCursor();
    cursor = new ResultCursor(spillSpace, cursorMemory);
    return cursor;
  }

  ResultCursor getCursor() {
    if (cursor == null) {
      throw new ProtocolException(
          MysqlError.STATEMENT_HAS_NO_OPEN_CURSOR, "The statement has no open cursor");
    }
    return cursor;
  }

  void closeCursor() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  @Override
  public void close() {
    closeCursor();
    discardLongData();
    memory.release();
  }

  private List<@Nullable Object> readValues(ByteBuf payload, CharacterSet characterSet) {
    BitSet nulls =
        BitSet.valueOf(payload.readSlice(Math.ceilDiv(parameterCount, Byte.SIZE)).nioBuffer());
    if (payload.readBoolean()) {
      int[] newTypes = new int[parameterCount];
      Arrays.setAll(newTypes, _ -> payload.readUnsignedShortLE());
      parameterTypes = newTypes;
    }
    // The new types stay even if this execution fails, because the client does not repeat them.
    if (longDataFailure != null) {
      throw longDataFailure;
    }
    if (parameterTypes == null) {
      throw new ProtocolException(
          MysqlError.MALFORMED_PACKET,
          "The first execution of a statement must bind the parameter types");
    }
    List<@Nullable Object> values = new ArrayList<>(parameterCount);
    for (int index = 0; index < parameterCount; index++) {
      ByteBuf data = longData.get(index);
      if (data != null) {
        values.add(ParameterDecoder.decodeString(data, parameterTypes[index], characterSet));
      } else {
        values.add(
            nulls.get(index)
                ? null
                : ParameterDecoder.readValue(payload, parameterTypes[index], characterSet));
      }
    }
    return values;
  }

  private long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) sql.length() * Character.BYTES
        + (long) parameterCount * Integer.BYTES;
  }
}
