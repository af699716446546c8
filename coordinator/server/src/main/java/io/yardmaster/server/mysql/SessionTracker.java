package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.SessionVariables;
import io.yardmaster.statement.session.SystemVariables;
import org.jspecify.annotations.Nullable;

/**
 * The state of a session before a statement. Drivers cache prepared statements by the database that
 * OK packets have reported, so one that misses a USE runs them in the previous database.
 */
record SessionTracker(@Nullable String database, SessionVariables variables) {
  private static final int TRACK_SYSTEM_VARIABLES = 0;
  private static final int TRACK_SCHEMA = 1;

  static SessionTracker captureState(Session session) {
    return new SessionTracker(session.getDatabase(), session.getVariables());
  }

  /** Returns the session state information of an OK packet; empty if nothing has changed. */
  byte[] encodeChanges(Session session) {
    ByteBuf changes = Unpooled.buffer(0);
    SystemVariables.listTrackedChanges(variables, session.getVariables())
        .forEach((name, value) -> writeChange(changes, TRACK_SYSTEM_VARIABLES, name, value));
    String newDatabase = session.getDatabase();
    if (newDatabase != null
        && !newDatabase.equals(database)
        && session.getVariables().isEnabled(SystemVariables.TRACKS_SCHEMA)) {
      writeChange(changes, TRACK_SCHEMA, newDatabase);
    }
    return ByteBufUtil.getBytes(changes);
  }

  private static void writeChange(ByteBuf output, int type, String... texts) {
    ByteBuf data = Unpooled.buffer();
    for (String text : texts) {
      WireFormat.writeLengthEncoded(data, text.getBytes(UTF_8));
    }
    WireFormat.writeLengthEncoded(output.writeByte(type), ByteBufUtil.getBytes(data));
  }
}
