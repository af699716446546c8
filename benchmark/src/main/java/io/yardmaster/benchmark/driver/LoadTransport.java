package io.yardmaster.benchmark.driver;

import java.time.Duration;

/** How a load reaches a coordinator. */
public enum LoadTransport {
  /** Stream Load on a keep-alive connection. */
  KEEP_ALIVE,
  /** The same with the header {@code columns}, which CSV needs while columns are added. */
  NAMED_COLUMNS,
  CONNECTION_PER_LOAD,
  /** A chunked body that arrives in pieces over {@link #getSendDuration}. */
  SLOW_BODY,
  /** A pre-commit, and its commit at once. */
  TWO_PHASE,
  /** The first phase alone, which succeeds without making the load visible. */
  PRECOMMIT,
  /** The second phase of a load that was pre-committed. */
  COMMIT,
  /** Like {@link #KEEP_ALIVE}, for bodies that take many seconds to load. */
  PRELOAD,
  /** {@code INSERT ... WITH LABEL} through Connector/J. */
  INSERT;

  /** Returns the time after which an unanswered attempt is repeated on another coordinator. */
  Duration getRetryTimeout() {
    return getSendDuration().plusSeconds(this == PRELOAD ? 120 : 1);
  }

  /** Returns the time after which the connection of an unanswered attempt is closed. */
  Duration getReplyTimeout() {
    return this == PRELOAD ? getRetryTimeout() : Duration.ofSeconds(30);
  }

  /** Returns the time that the sender itself takes, which counts for neither latency nor retry. */
  Duration getSendDuration() {
    return this == SLOW_BODY ? Duration.ofSeconds(10) : Duration.ZERO;
  }
}
