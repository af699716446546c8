package io.yardmaster.server.mysql;

import com.google.common.base.Strings;
import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import io.yardmaster.admission.ConnectionLimiter;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.statement.SqlSession;
import io.yardmaster.statement.security.AuditLog;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.CharacterSet;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.StatementSettings;
import io.yardmaster.statement.session.SystemVariables;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The whole conversation with one client, as sequential code for a virtual thread. */
final class MysqlConnection implements Runnable {
  private static final Logger logger = LoggerFactory.getLogger(MysqlConnection.class);
  private static final int COM_QUIT = 0x01;
  private static final int COM_CHANGE_USER = 0x11;
  private static final int COM_RESET_CONNECTION = 0x1F;

  private final SocketChannel channel;
  private final ServerResources resources;
  private final PacketChannel packets;
  private final Handshake handshake;
  private final ResponseWriter responses;
  private final ConnectionLimiter connections;
  private final int connectionId;

  /** Null during the handshake. The event loop reads it when the channel closes. */
  private volatile @Nullable CommandProcessor processor;

  MysqlConnection(SocketChannel channel, ServerResources resources, ConnectionLimiter connections) {
    this.channel = channel;
    this.resources = resources;
    this.connections = connections;
    this.packets =
        new PacketChannel(channel, new TextMemory(resources.admission(), /* user= */ ""));
    this.handshake = new Handshake(packets, resources, channel.remoteAddress().getAddress());
    this.responses = new ResponseWriter(packets, handshake);
    this.connectionId = resources.sessions().allocateConnectionId();
  }

  @Override
  public void run() {
    channel
        .closeFuture()
        .addListener(_ -> findProcessor().ifPresent(current -> current.getSession().close()));
    try (packets) {
      try {
        serveClient();
      } catch (RuntimeException e) {
        responses.writeError(e);
        packets.flushPackets();
      }
    } catch (ConnectionClosedException e) {
      logger.debug("Closing connectionId={}: {}", connectionId, e.getMessage());
    } finally {
      findProcessor().ifPresent(CommandProcessor::close);
    }
  }

  /** An exception from this method ends the connection; a failed command does not. */
  private void serveClient() {
    ConnectionLimiter.ConnectionPermit permit = connections.tryAcquirePermit(channel::close);
    if (permit == null) {
      throw new ProtocolException(
          MysqlError.TOO_MANY_CONNECTIONS,
          "Too many connections; see the setting " + StatementSettings.MAX_CONNECTIONS.name());
    }
    channel.closeFuture().addListener(_ -> permit.close());
    Future<?> handshakeTimeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), Handshake.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    try {
      logIn(handshake.greetClient(connectionId));
      permit.markAuthenticated();
    } finally {
      handshakeTimeout.cancel(false);
    }
    do {
      packets.flushPackets();
    } while (processNextCommand(findProcessor().orElseThrow()));
  }

  /** Returns false once the client has quit. */
  private boolean processNextCommand(CommandProcessor current) {
    Session state = current.getSession().getState();
    packets.setWriteTimeout(state.getVariables().getSeconds(SystemVariables.NET_WRITE_TIMEOUT));
    ByteBuf payload =
        packets.readPacket(
            Packet.MAX_COMMAND_LENGTH,
            state.getVariables().getSeconds(SystemVariables.WAIT_TIMEOUT));
    int command = payload.readUnsignedByte();
    if (command == COM_CHANGE_USER || command == COM_RESET_CONNECTION) {
      state.endTransaction(/* rollback= */ true); // As in MySQL. A failure ends the connection.
    }
    switch (command) {
      case COM_QUIT -> {
        return false;
      }
      case COM_CHANGE_USER ->
          logIn(
              HandshakeResponse.decodeChangeUser(
                  payload, handshake.getCapabilities(), current.getCharacterSet()));
      // MySQL would return to its default character set, although the client keeps its own.
      case COM_RESET_CONNECTION ->
          startSession(
              state.getIdentity(),
              Strings.nullToEmpty(state.getDatabase()),
              current.getCharacterSet());
      default -> {
        try {
          current.processCommand(command, payload);
        } catch (RuntimeException e) {
          responses.writeError(e);
        }
      }
    }
    return true;
  }

  private void logIn(HandshakeResponse response) {
    Identity identity = handshake.authenticateClient(response);
    AuditLog.recordLogin(identity, "OK");
    startSession(identity, response.database(), response.characterSet());
    findProcessor()
        .orElseThrow()
        .getSession()
        .getState()
        .setClientAttributes(response.attributes());
  }

  private void startSession(Identity identity, String database, CharacterSet characterSet) {
    findProcessor().ifPresent(CommandProcessor::close);
    SqlSession session = resources.sessions().openSession(connectionId, identity, channel::close);
    packets.getCommandMemory().setUser(identity.user());
    session.getState().setCharacterSet(characterSet);
    responses.setCharacterSet(characterSet);
    boolean allowsMultipleStatements =
        findProcessor()
            .map(CommandProcessor::allowsMultipleStatements)
            .orElse(handshake.getCapabilities().contains(Capabilities.MULTI_STATEMENTS));
    // A driver may keep statement ids across a reset, so the new session must not reuse them.
    int lastStatementId = findProcessor().map(CommandProcessor::getLastStatementId).orElse(0);
    CommandProcessor newProcessor =
        new CommandProcessor(
            session, packets, responses, resources, allowsMultipleStatements, lastStatementId);
    processor = newProcessor;
    newProcessor.useDatabase(database);
  }

  private Optional<CommandProcessor> findProcessor() {
    return Optional.ofNullable(processor);
  }
}
