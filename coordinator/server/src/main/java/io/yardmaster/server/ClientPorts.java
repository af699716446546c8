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
  private Runnable starter = () -> {};
  private volatile boolean draining;
  private boolean closed;

  /** After {@link #drain}, the ports open only with {@link #reopen}. */
  synchronized void open(Supplier<MysqlServer> mysqlStarter, Supplier<HttpServer> httpStarter) {
    starter =
        () -> {
          mysql = mysqlStarter.get();
          // HTTP opens last, so that its health checks cover the MySQL port too.
          http = httpStarter.get();
        };
    if (!draining) {
      starter.run();
    }
  }

  /** Undoes {@link #drain}. Does nothing after {@link #close}. */
  synchronized void reopen() {
    if (draining && !closed) {
      starter.run();
      draining = false;
    }
  }

  /** Returns true from the start of {@link #drain} until {@link #reopen}. */
  boolean isDraining() {
    return draining;
  }

  @Override
  public synchronized void close() {
    closed = true;
    drain();
  }

  /** Drains both ports at once, and returns when their requests have finished. Idempotent. */
  synchronized void drain() {
    if (draining) {
      return;
    }
    draining = true;
    Thread mysqlDrain = Thread.startVirtualThread(mysql == null ? () -> {} : mysql::close);
    if (http != null) {
      http.close();
    }
    Uninterruptibles.joinUninterruptibly(mysqlDrain);
  }
}
