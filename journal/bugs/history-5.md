# HISTORY-5: one broken link between nodes hung shuffles and blocked a refill

- **Found by** an independent tester (a model) of clients' histories under faults.
- **Symptom.** A join ran into its timeout, and an emptied node got none of its replicas.
- **Cause.** A node fetches another's pages without a timeout, and the coordinator had no check of progress. Repair always chose
  the same source and blamed the destination.
- **Fix.** After 2 s without a page, or two refusals with `SOURCE_UNAVAILABLE`, the coordinator probes the shuffle's links
  (`NodeLinks`). It restarts the query around a broken one, and remembers it for a minute. Repair prefers the source whose clones
  to that destination failed longest ago, and replaces a destination that keeps failing.
- **Cost.** A slow shuffle causes one tiny fragment for each of its links every 10 s. With a link that stays broken, one query a
  minute waits about 6 s.
- **Test.** `PersistentFaultTest.refillsNodeBesideBrokenLink` and `replacesDestinationThatReachesNoSource`;
  `RepairProgressTest.joinsBesideBrokenLinkBetweenNodes`. The join of an unreplicated table in that class was not run before the
  fix.
- **Remains.** No test covers a link that rejects connections instead of dropping packets.
