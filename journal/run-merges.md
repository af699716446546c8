# Merging the runs of a view by rank

## Problem

A merge of runs decoded all rows, hashed them to add those with equal keys, and then built each dictionary again by hashing and sorting. In a profile of the BI scenario, compactions
took 24% of the coordinator's Java samples: 11 points for the dictionaries, 7 for hashing the rows, and 3 for sorting before a truncation.

## Options

| Option | Verdict |
|---|---|
| A k-way merge of the rows | A run sorts its leading keys by rising cardinality, so the runs of one view can differ in their order. It would need the old path as a fallback. Not built |
| **Merge the dictionaries, and sort the rows by rank** | The dictionaries are always ascending. The counting sort by rank existed, and puts equal keys next to each other |
| A radix sort before the truncation | 716 ms instead of 513 for the last merge below, because those rows are now already in order. It did not speed up the old path either |

`RunMerger` numbers the equal keys, and the view's existing accumulators add the values by that number. An advance uses it too: it makes a run of the changes, and merges that with the small runs.
Floating-point dictionaries are still hashed, since a comparison cannot tell -0 from 0.

## Results

Median CPU time of one merge in ms, with generated rows, on a shared machine:

| Keys | 8,000 + 1,500 rows, before | After | 800,000 + 100,000 + 12,000 rows, before | After |
|---|---|---|---|---|
| Three integers | 6.3 | 4.8 | 329 | 170 |
| A distinct string and an integer | 5.3 | 2.4 | 808 | 245 |
| Top rows of 200 series, with five columns | 10.2 | 4.5 | 2,068 | 530 |

The mean time of an advance in µs, before and after. Only a change as large as its whole view became slower, since it now creates two runs:

| Keys | 3 changed rows | 50 | 1,000 |
|---|---|---|---|
| Three integers | 53, 53 | 163, 136 | 1,179, 985 |
| 400 groups in all | 21, 16 | 44, 38 | 81, 131 |
| Top rows | 57, 37 | 462, 243 | 3,560, 2,143 |

In [the BI scenario](panel-rewrites.md#under-40000-changed-rows-a-second), compactions fell from 4,138 samples to 1,947, or from 24% to 12%. Advances rose from 968 to 1,208 samples.
These are single runs on a shared machine, and the second had other changes too, among them twice as many queries. It verified 7,383 answers without a violation.

[A later change](dashboard-cpu.md) merges the rows in one pass after all, and sorts only the runs whose order differs.

`MergeRunsTest` compares 3,000 random merges with the old method, including NULL, NaN, both zeros and truncations.
