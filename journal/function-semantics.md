# What the nodes' functions mean

Nodes cannot gain or change a function, so every rule in `protocol/FUNCTIONS.md` is permanent. Clients expect MySQL's
answers, while rule Q6 demands typed, deterministic expressions with NULL for a failed cast and an error for overflow.
The rule followed here: a node offers exact mechanisms, and every policy that might need changing stays in the planner.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Result type of DECIMAL arithmetic | MySQL's rules (65 digits); a fixed rule that lowers the scale at 38 digits; declared by the plan | Declared. The node rounds the exact result to any declared scale, so the planner can change its typing rules later. |
| Operators | Message types or an enum; named functions | Named functions. An expression has three kinds of entry, and `cast`, `case` and `in` are checked like everything else. |
| Shared entries in a flat list | Allowed; refused | Refused. Sixty entries that each use the previous one twice describe 2^60 evaluations, and caching a shared value conflicts with a lazy CASE. |
| `'12abc'` as a number | 12, as in MySQL; NULL | NULL. A prefix hides bad data, and `regexp_extract` can still take one. |
| Overflow of SUM | At each addition; at the end | At the end, over 128 bits. Otherwise success would depend on the order of the rows. |
| Date beyond 9999 | NULL, as in MySQL; an error | An error, by Q6. |
| 64-bit hash | Murmur3, XXH64, XXH3 | XXH3-64. It has a pure Java library and a reference tool to check against. With `leading_zeros` and MAX it also gives HyperLogLog registers. |
| Aggregates beyond Q1 | AVG, variance, percentiles | None. The first two are sums, and the rest is the coordinator's job. |

## Checking

`protocol/tools/check_vectors.py` ran the 659 vectors against MariaDB 10.11.19, `xxhsum` 0.8.1 and Python's `zlib`
and `struct`. The expected values of 610 come from those references, not from the engine. 37 are marked as deliberate
differences, and the script confirms that they differ. 12 (`split_part`, `regexp_extract`, `raise_error`) have no
counterpart and follow from the text alone. Functions that MariaDB lacks but can express, such as `date_trunc`, are
compared with an equivalent expression.

## Wrong guesses

- MariaDB was expected to refuse `str_to_date('2023-02-29', '%Y-%m-%d')`. It returns that date.
- The first vector for a DECIMAL sum above 2^63 used literals without a point. MariaDB typed them as BIGINT and
  reported an overflow, which the engine did not. The vector was wrong.
- The test that runs the vectors found `chr` specified and not implemented.
- The limit on regular expressions is stated for the pattern "with its counted repetitions written out". That was
  frozen before it was implemented, and costs a tokenizer (`ExpandedPatternLength`) where a cruder bound would have done.
