package io.yardmaster.benchmark.driver;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;

/**
 * One Stream Load request.
 *
 * @param sendDuration the time over which the body is sent in pieces, or zero to send it at once
 * @param replyTimeout the time after which the connection of an unanswered attempt is closed
 */
public record StreamLoad(
    String table,
    String label,
    Map<String, String> headers,
    ByteBuffer body,
    Duration sendDuration,
    Duration replyTimeout) {
  StreamLoad withoutSendDuration() {
    return new StreamLoad(table, label, headers, body, Duration.ZERO, replyTimeout);
  }
}
