package io.yardmaster.benchmark.workload;

/**
 * The shares of the kinds of queries. The remainder are panels, in dashboards of 4 to 10.
 *
 * @param hasZipfKeys whether looked-up shipments have Zipf popularity instead of a uniform one
 */
public record QueryMix(double lookUpShare, double adHocShare, boolean hasZipfKeys) {
  public static final QueryMix DASHBOARDS = new QueryMix(0.40, 0.05, false);
  public static final QueryMix PANELS_AND_LOOK_UPS = new QueryMix(0.40, 0, false);
  public static final QueryMix PANELS = new QueryMix(0, 0, false);
  public static final QueryMix LOOK_UPS = new QueryMix(1, 0, false);
  public static final QueryMix ZIPF_LOOK_UPS = new QueryMix(1, 0, true);
}
