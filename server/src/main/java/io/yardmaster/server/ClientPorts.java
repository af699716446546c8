package io.yardmaster.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.server.http.HttpServer;
import io.yardmaster.server.mysql.MysqlServer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens and closes the MySQL port and the HTTP port together. Thread-safe. */
final class ClientPorts implements AutoCloseable {
  private @Nullable MysqlServer mysql;
  private @Nullable HttpServer http;
  private volatile boolean closed;

  /** Does nothing after {@link #close}. */
  synchronized void open(Supplier<MysqlServer> mysqlStarter, Supplier<HttpServer> httpStarter) {
    if (!closed) {
      mysql = mysqlStarter.get();
      // HTTP opens last, so that its health checks cover the MySQL port too.
      http = httpStarter.get();
    }
  }

  /** Returns true from the moment at which {@link #close} starts to drain the connections. */
  boolean isClosed() {
    return closed;
  }

  /** Drains both ports at once, and returns when their requests have finished. Idempotent. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    Thread mysqlDrain = Thread.startVirtualThread(mysql == null ? () -> {} : mysql::close);
    if (http != null) {
      http.close();
    }
    Uninterruptibles.joinUninterruptibly(mysqlDrain);
  }
}
