# RB1: seven checker violations on `customer` were never explained

- **Found by** a review of the project's records.
- **Reproduced in part.** On commit e8f391c, with shared version counters on a 32-core VM, one run of 30 s at 4,000 loads a minute had three
  violations. Each was the final read of a table, which had neither an answer nor an error after two minutes. All 28,465 answers were right.
  That matches the four original violations at this rate: they were reads that hung, as in RC15.
- **Cause.** Not found, nor whether it was in the driver or in the coordinator. Three runs each of commits 2786a892 and d9ba5001, with tablet
  counters, had no violation.
- **Change.** `benchmark --output` now keeps every violation in `violation_details`.
- **Later code.** With shared counters, 60 s on commit bf1136f1 had no violation in 46,536 answers.
- **Remains.** The 192 commits after e8f391c were not bisected, and the three violations at 20,000
  loads a minute were not tried.
