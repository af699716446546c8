package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.List;

/** An HTTP request whose body stays open until {@link #finishBody}. It sends text as ISO 8859-1. */
public final class ChunkedRequest implements AutoCloseable {
  private final Socket socket;

  public ChunkedRequest(CoordinatorClient client, String methodAndPath, String... headers) {
    HostAndPort address = HostAndPort.fromString(client.httpAddress());
    try {
      socket = new Socket(address.getHost(), address.getPort());
      socket.setSoTimeout((int) TIMEOUT.toMillis());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> lines =
        Lists.newArrayList(
            methodAndPath + " HTTP/1.1",
            "Host:" + address,
            "Authorization:" + client.formatAuthorizationHeader(),
            "Connection:close",
            "Transfer-Encoding:chunked");
    lines.addAll(List.of(headers));
    sendText(String.join("\r\n", lines) + "\r\n\r\n");
  }

  public void sendChunk(String text) {
    sendText("%x\r\n%s\r\n".formatted(text.length(), text));
  }

  /** Returns the body of the reply, which is empty if the connection ended without one. */
  @CanIgnoreReturnValue
  public String finishBody() {
    sendChunk("");
    try {
      return new String(socket.getInputStream().readAllBytes(), UTF_8)
          .replaceFirst("(?s).*?\r\n\r\n", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendText(String text) {
    try {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
