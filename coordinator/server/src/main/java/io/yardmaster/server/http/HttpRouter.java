package io.yardmaster.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Maps a method and a path to a route. Thread-safe: routes can be added to a running server. */
public final class HttpRouter {
  /** A route with the values of its pattern's parameters. */
  record Match(HttpRoute route, Executor executor, Map<String, String> pathParameters) {}

  private record Entry(String method, List<String> pattern, HttpRoute route, Executor executor) {
    boolean matchesPath(List<String> segments) {
      if (segments.size() != pattern.size()) {
        return false;
      }
      for (int i = 0; i < segments.size(); i++) {
        if (!pattern.get(i).startsWith("{") && !pattern.get(i).equals(segments.get(i))) {
          return false;
        }
      }
      return true;
    }

    Match bindParameters(List<String> segments) {
      Map<String, String> parameters = new HashMap<>();
      for (int i = 0; i < segments.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{")) {
          // A plus sign stands for a space only in a query string.
          String value = QueryStringDecoder.decodeComponent(segments.get(i).replace("+", "%2B"));
          parameters.put(part.substring(1, part.length() - 1), value);
        }
      }
      return new Match(route, executor, parameters);
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  /**
   * Adds a route. Of several that match a request, the first one added answers it.
   *
   * @param pattern a path in which a segment in braces is a parameter: <code>/api/{db}/x</code>
   */
  public void addRoute(String method, String pattern, HttpRoute route) {
    addRoute(method, pattern, Thread::startVirtualThread, route);
  }

  /** Adds a route that runs on {@code executor} instead of a virtual thread of its own. */
  public void addRoute(String method, String pattern, Executor executor, HttpRoute route) {
    entries.add(new Entry(method, splitPath(pattern), route, executor));
  }

  /** Returns the matching route, or one that answers 404 or 405. */
  Match findRoute(String method, String rawPath) {
    List<String> segments = splitPath(rawPath);
    for (Entry entry : entries) {
      if (entry.method().equals(method) && entry.matchesPath(segments)) {
        return entry.bindParameters(segments);
      }
    }
    String allowedMethods =
        entries.stream()
            .filter(entry -> entry.matchesPath(segments))
            .map(Entry::method)
            .distinct()
            .collect(Collectors.joining(", "));
    HttpReply reply =
        allowedMethods.isEmpty()
            ? HttpReply.ofEnvelope(404, 404, "Not Found", "Unknown path " + rawPath)
            : HttpReply.ofEnvelope(
                    405,
                    405,
                    "Method Not Allowed",
                    "method=%s, expected %s".formatted(method, allowedMethods))
                .withHeader("allow", allowedMethods);
    return new Match(_ -> reply.toFuture(), Runnable::run, Map.of());
  }

  private static List<String> splitPath(String path) {
    return Arrays.stream(path.split("/", -1)).filter(segment -> !segment.isEmpty()).toList();
  }
}
