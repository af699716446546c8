package io.yardmaster.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One HTTP request, whose body may still be arriving.
 *
 * @param headers by lower-case name; the differing values of a repeated header are joined by commas
 * @param authenticationListener tells the connection that its client has authenticated
 */
public record HttpCall(
    Map<String, String> pathParameters,
    Map<String, List<String>> queryParameters,
    Map<String, String> headers,
    RequestBody body,
    InetSocketAddress remoteAddress,
    boolean encrypted,
    Runnable authenticationListener) {

  /** Returns the decoded path segment that matched <code>{name}</code> in the route's pattern. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(pathParameters.get(name), name);
  }

  public Optional<String> findQueryParameter(String name) {
    return queryParameters.getOrDefault(name, List.of()).stream().findFirst();
  }

  public Optional<String> findHeader(String lowerCaseName) {
    return Optional.ofNullable(headers.get(lowerCaseName));
  }

  public HttpCall withHeader(String lowerCaseName, String value) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put(lowerCaseName, value);
    return new HttpCall(
        pathParameters,
        queryParameters,
        allHeaders,
        body,
        remoteAddress,
        encrypted,
        authenticationListener);
  }

  static Map<String, String> decodeHeaders(HttpHeaders headers) {
    Map<String, String> decoded = new HashMap<>();
    for (Map.Entry<String, String> header : headers) {
      decoded.merge(
          header.getKey().toLowerCase(Locale.ROOT),
          RequestDecoder.decodeHeaderValue(header.getValue()),
          (earlier, later) -> earlier.equals(later) ? earlier : earlier + ", " + later);
    }
    return decoded;
  }
}
