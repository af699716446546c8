# Two-phase loads of real size share a redo log and their versions

## Problem

A two-phase load above 64 KiB was staged under its own `txn_id`, took its own version, and created, wrote and dropped a redo log of its own.
100 writers of 1 MB into one table of 48 buckets on 8 default nodes (`benchmark production --scenario checkpoints --scale 0.5`) completed none of 600 loads, with 17,206 refusals.
In mixed traffic the redo logs were [22% of all disk writes, and a third of the p99](production-bottlenecks.md).
