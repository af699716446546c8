package io.yardmaster.benchmark.workload;

/** The kinds of query traffic. */
public enum QueryMix {
  /** 40% look-ups, 40% group-by and 15% top-N in panels of 4 to 10, and 5% ad hoc. */
  DASHBOARDS,
  /** Look-ups of uniformly drawn shipments. */
  LOOK_UPS,
  /** Look-ups of shipments with Zipf popularity. */
  ZIPF_LOOK_UPS
}
