package io.yardmaster.testing;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;

/** A Stream Load that a local coordinator has accepted, and whose body is not sent yet. */
public final class PendingLoad implements Closeable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Socket socket;
  private final BufferedReader replies;

  /** {@code table} must have one numeric column. */
  public PendingLoad(CoordinatorClient client, String database, String table) throws IOException {
    socket =
        new Socket(
            InetAddress.getLoopbackAddress(),
            HostAndPort.fromString(client.httpAddress()).getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    String head =
        String.join(
            "\r\n",
            "PUT /api/%s/%s/_stream_load HTTP/1.1".formatted(database, table),
            "Host: " + client.httpAddress(),
            "Authorization: " + client.formatAuthorizationHeader(),
            "Expect: 100-continue",
            "Content-Length: 1",
            "\r\n");
    socket.getOutputStream().write(head.getBytes(UTF_8));
    replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    String statusLine = String.valueOf(replies.readLine());
    checkState(
        statusLine.contains("100 Continue"),
        "Got statusLine=%s, expected 100 Continue",
        statusLine);
  }

  /** Sends one row, and returns all that arrives until the coordinator closes the connection. */
  public String finishLoad() throws IOException {
    socket.getOutputStream().write('1');
    return replies.readAllAsString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
