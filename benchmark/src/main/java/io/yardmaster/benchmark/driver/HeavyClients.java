package io.yardmaster.benchmark.driver;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.benchmark.heavy.HeavyDatabase;
import io.yardmaster.benchmark.heavy.HeavyRequest;
import io.yardmaster.cli.cluster.ClusterException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;

/** The closed-loop clients of a heavy case, which count its answers and refusals. Thread-safe. */
final class HeavyClients {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final HeavyDatabase database;
  private final HeavyRequest request;
  private final CountDownLatch stopSignal;
  private final RequestLog log;
  private final AtomicInteger nextRequestIndex = new AtomicInteger();

  HeavyClients(HeavyDatabase database, CountDownLatch stopSignal, RequestLog log) {
    this.database = database;
    this.request = database.heavyCase().createRequest();
    this.stopSignal = stopSignal;
    this.log = log;
  }

  /** Runs one client on the calling thread until {@code stopSignal}. */
  void repeatRequests() {
    Duration delay;
    do {
      delay = trySendRequest() ? Duration.ZERO : RETRY_DELAY;
    } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, delay));
  }

  private boolean trySendRequest() {
    long startNanos = DriverClock.readNanos();
    try {
      request.sendRequest(database.master(), database.name(), nextRequestIndex.getAndIncrement());
      log.recordTiming(new RequestLog.Timing(startNanos, DriverClock.readNanos(), ""));
      return true;
    } catch (SQLException e) {
      QueryConnections.recordFailure(log, database.heavyCase().toString(), e);
    } catch (HeavyRequest.LoadRefusedException e) {
      log.recordRefusal(database.heavyCase() + ": " + e.getMessage());
    } catch (IOException | ClusterException _) {
      log.recordConnectionFailure();
    }
    return false;
  }
}
