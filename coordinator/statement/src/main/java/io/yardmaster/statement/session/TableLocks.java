package io.yardmaster.statement.session;

import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.sql.grammar.SqlParser.TableLockContext;
import io.yardmaster.statement.support.TableName;
import java.util.List;

/**
 * There are no table locks, but dumps and their restores use LOCK TABLES at default options. Their
 * forms are accepted, and whatever else would rely on a lock is refused.
 */
public final class TableLocks {
  private TableLocks() {}

  /** Throws if the client believes that no other session can change what it reads. */
  public static void checkRead(StatementContext context, TableName name) {
    if (context.getSession().assumesWriteLock()) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "Reading table '%s' after LOCK TABLES ... WRITE is not supported, since other sessions can still write; send UNLOCK TABLES",
          name);
    }
  }

  /** {@code locks} is empty for UNLOCK TABLES. */
  static void replaceLocks(List<TableLockContext> locks, Session session) {
    if (locks.stream().anyMatch(lock -> lock.write == null && lock.local == null)) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "LOCK TABLES ... READ is not supported: no lock stops a load, and each statement reads its own snapshot");
    }
    session.setAssumesWriteLock(locks.stream().anyMatch(lock -> lock.write != null));
  }
}
