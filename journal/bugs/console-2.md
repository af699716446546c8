# CONSOLE-2: rates and latencies were wrong

- **Found by** an independent tester (a model) of the console.
- **Symptom.** Committed two-phase loads were missing from the visible loads, a query counted once for each scan, and a query of 72 s left p99
  unchanged.
- **Cause.** The second phase had no timer, `TrafficCounters` counted scans, and the quantile ignored requests beyond the last bucket.
- **Fix.** `yardmaster_load_second_phase_seconds` times commits that become visible. A query counts once for each table. A quantile beyond the buckets
  shows as over 65.5 s. The table list counts loads on receipt, also those aborted later, and its headings now say so.
- **Cost.** One more histogram.
- **Test.** The long `ConsoleRefreshTest`; `TrafficCountersTest` was written with the fix.
