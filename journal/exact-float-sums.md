# Floating-point sums of updated rows

## Problem

1e20 + 1 - 1e20 is 0, so a `SUM` or `AVG` of a `DOUBLE` over a UNIQUE or AGGREGATE table was scanned at every refresh. The nodes have only IEEE sums, and cannot get another aggregate.

## Options

| Option | Verdict |
|---|---|
| Subtract anyway, and rebuild now and then | Wrong in between, and one infinity makes the sum NaN for good |
| Cast to a `DECIMAL` | Rounds each value, and is NULL outside its range |
| A fixed window of bits, and a scan if a value is outside | One outlier would make the panel slow until it is deleted |
| An exact accumulator on the coordinator | Each build would have to stream all rows |
| **Integer digits by bin of magnitude** | Exact for every value, with the nodes' functions |

A bin spans 40 binary orders of magnitude, so a value in it is an integer of at most 96 bits, kept as three `BIGINT` sums of 32-bit digits. The bin is a key of the view. Each of the
three non-finite values has its own bin, whose row count says whether it is present. An answer adds the bins as big integers and rounds once.

Bin 0 has 0 and the magnitudes from 0.001 to a billion, and needs no logarithm. Each sum has its own views, since the bins of several sums would multiply; that costs one more scan
for a build. Tables that only append keep the plain sum.

## Results

Tonnage by service level, over 1 million upserted shipments: [161 ms of CPU before](panel-rewrites.md#results), and 37 and 55 in two runs after. Half of that is on the nodes, which a hit only asks for replaced rows. `FloatSumTest` gets back each power of two and both of its neighbors
unchanged, from the smallest subnormal value up, and the correctly rounded sum of random values. It fails if the unit is four bits too coarse.

The cached sum can differ from a scan's in the last digits, as two scans can. Where a scan's partial sum overflows and the total does not, the cached answer is the finite one.
