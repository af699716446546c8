package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.LoadShape;
import io.yardmaster.benchmark.workload.QueryMix;

/**
 * The rates and kinds of requests.
 *
 * @param loadsPerMinute the rate of open-loop loads
 * @param closedLoopClientCount clients that each send a one-row load as soon as their last one is
 *     visible
 * @param readBack whether each acknowledgment is followed at once by a look-up of one of its rows,
 *     which is the most sensitive test for a stale read
 */
public record TrafficShape(
    double loadsPerMinute,
    int closedLoopClientCount,
    double queriesPerSecond,
    QueryMix queryMix,
    boolean readBack,
    LoadShape loadShape,
    LoadTransport loadTransport,
    QueryStyle queryStyle) {
  public TrafficShape(
      double loadsPerMinute,
      int closedLoopClientCount,
      double queriesPerSecond,
      QueryMix queryMix,
      boolean readBack) {
    this(
        loadsPerMinute,
        closedLoopClientCount,
        queriesPerSecond,
        queryMix,
        readBack,
        LoadShape.CUSTOMER,
        LoadTransport.KEEP_ALIVE,
        QueryStyle.TEXT);
  }

  public TrafficShape scaleRates(double factor) {
    return new TrafficShape(
        factor * loadsPerMinute,
        (int) (factor * closedLoopClientCount),
        factor * queriesPerSecond,
        queryMix,
        readBack,
        loadShape,
        loadTransport,
        queryStyle);
  }
}
