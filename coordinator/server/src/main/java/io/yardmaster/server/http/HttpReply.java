package io.yardmaster.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A complete HTTP response. Immutable, so one instance can answer many requests. */
public final class HttpReply {
  public static final String JSON_CONTENT_TYPE = "application/json; charset=UTF-8";
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_REASON_LENGTH = 1000;

  private final HttpResponseStatus status;
  private final String contentType;
  private final byte[] body;
  private final Map<String, String> headers;
  private final Runnable writeListener;

  private HttpReply(
      HttpResponseStatus status,
      String contentType,
      byte[] body,
      Map<String, String> headers,
      Runnable writeListener) {
    this.writeListener = writeListener;
    this.status = status;
    this.contentType = contentType;
    this.body = body;
    this.headers = headers;
  }

  /** The caller must not modify {@code body} afterwards. */
  public static HttpReply ofBytes(int status, String contentType, byte[] body) {
    return new HttpReply(HttpResponseStatus.valueOf(status), contentType, body, Map.of(), () -> {});
  }

  public static HttpReply ofText(int status, String text) {
    return ofBytes(status, "text/plain; charset=UTF-8", text.getBytes(UTF_8));
  }

  /** Serializes {@code value} (a record, map, list or scalar) with Jackson. */
  public static HttpReply ofJson(int status, Object value) {
    try {
      return ofBytes(status, JSON_CONTENT_TYPE, JSON.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Wraps {@code data} in Doris's envelope. */
  public static HttpReply ofSuccess(Object data) {
    return ofEnvelope(200, 0, "success", data);
  }

  /** Doris's envelope; {@code code} is 0 for success. */
  public static HttpReply ofEnvelope(int status, int code, String message, @Nullable Object data) {
    ObjectNode envelope = JSON.createObjectNode().put("msg", message).put("code", code);
    return ofJson(status, envelope.putPOJO("data", data).put("count", 0));
  }

  /** Returns whether the reply tells the client to send the same request again. */
  public boolean isRetryable() {
    return status.code() == 503 || headers.containsKey("retry-after");
  }

  /** Returns the text of a member of the JSON body, or the empty string if there is none. */
  public String getJsonMember(String name) throws IOException {
    return contentType.equals(JSON_CONTENT_TYPE) ? JSON.readTree(body).path(name).asText() : "";
  }

  public HttpReply withStatus(int newStatus) {
    return new HttpReply(
        HttpResponseStatus.valueOf(newStatus), contentType, body, headers, writeListener);
  }

  /** Reduces {@code reason} to what a status line can hold. */
  public HttpReply withStatus(int newStatus, String reason) {
    String phrase =
        CharMatcher.inRange(' ', '~')
            .negate()
            .replaceFrom(Ascii.truncate(reason, MAX_REASON_LENGTH, "..."), '?');
    return new HttpReply(
        new HttpResponseStatus(newStatus, phrase), contentType, body, headers, writeListener);
  }

  public HttpReply withHeader(String name, String value) {
    Map<String, String> allHeaders = new LinkedHashMap<>(headers);
    allHeaders.put(name, value);
    return new HttpReply(status, contentType, body, allHeaders, writeListener);
  }

  /** {@code listener} runs once the socket has taken the whole reply, or is closed. */
  public HttpReply withWriteListener(Runnable listener) {
    return new HttpReply(status, contentType, body, headers, listener);
  }

  void notifyWriteListener() {
    writeListener.run();
  }

  /** For a route that has its reply at once. */
  public CompletableFuture<HttpReply> toFuture() {
    return CompletableFuture.completedFuture(this);
  }

  FullHttpResponse toResponse() {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        // Replies quote users' data, which a browser must never interpret as a page.
        .set("x-content-type-options", "nosniff");
    headers.forEach(response.headers()::set);
    return response;
  }
}
