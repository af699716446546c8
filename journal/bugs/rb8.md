# RB8: an adoption accepted partition values that hide rows

- **Found by** the project's own review of its manual.
- **Symptom.** A bound that excluded none of a tablet's first 8 rows passed, and pruning then skipped the excluded rows.
- **Cause.** `RoutingCheck` only sampled.
- **Fix.** It reads the lowest and highest key of each tablet of a range partition, and the distinct keys of a list partition. `PrecisionCheck` scans the
  DATETIME columns of UNIQUE and AGGREGATE keys.
- **Cost.** Two scans of the partition columns of one replica of every tablet, while loads are refused. It was not measured on a large tier.
  `--sample-only` skips them after a rehearsal.
- **Test.** `HiddenRowAdoptionTest`.
- **No fix is possible** for missing labels, or for two swapped value columns of one definition: the nodes hold neither labels nor names ([RA5](ra5.md)).
