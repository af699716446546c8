package io.yardmaster.server.mysql;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.ConnectionLimiter;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.rpc.netty.Sockets;
import io.yardmaster.server.ClientListener;
import io.yardmaster.server.ClientTls;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.SecuritySettings;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;

/** Listens for MySQL clients. */
public final class MysqlServer implements AutoCloseable {

  /** The event loops only move bytes, so a quarter of the cores keeps up with the rest. */
  private static final int CORES_PER_EVENT_LOOP = 4;

  /**
   * Otherwise Linux accepts 4 MB of rows for a client that reads none. Bytes in flight do not
   * count.
   */
  private static final long MAX_UNSENT_BYTES = 128 << 10;

  private final ClientListener listener;

  private MysqlServer(ClientListener listener) {
    this.listener = listener;
  }

  public static MysqlServer start(
      Settings settings,
      SessionManager sessions,
      Authenticator authenticator,
      Admission admission,
      ConnectionLimiter connections) {
    ServerResources resources = createResources(settings, sessions, authenticator, admission);

    ThreadFactory connectionThreads = Thread.ofVirtual().name("mysql-connection").factory();

    return new MysqlServer(
        new ClientListener(
            settings,
            CoordinatorSettings.MYSQL_ADDRESS,
            createBootstrap(),
            channel ->
                connectionThreads
                    .newThread(new MysqlConnection(channel, resources, connections))
                    .start()));
  }

  /** Stops accepting, and lets the running statements finish. */
  @Override
  public void close() {
    listener.close();
  }

  private static ServerBootstrap createBootstrap() {
    int threadCount =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(Sockets.createEventLoops("mysql-io", threadCount))
            .channel(Sockets.getServerChannelClass());
    return Epoll.isAvailable()
        ? bootstrap.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
        : bootstrap;
  }

  private static ServerResources createResources(
      Settings settings,
      SessionManager sessions,
      Authenticator authenticator,
      Admission admission) {
    Optional<SslContext> tls = ClientTls.createContext(settings);

    return new ServerResources(
        sessions,
        authenticator,
        tls,
        tls.isPresent() && settings.get(SecuritySettings.CLIENT_TLS_REQUIRED),
        new PasswordKeyPair(),
        new SecureRandom(),
        admission);
  }
}
