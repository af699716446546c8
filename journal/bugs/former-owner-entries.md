# A former owner kept dropping entries that were in use

- **Found by** an independent tester (a model). No answer was wrong, and no release had it.
- **Reproduction.** Three coordinators restart in turn while panels read six tables, so each answers for tables that are not its own. Then nine joins of those tables run on each coordinator, every 25 s.
  Keyed views answered 23 of the 27 queries in both later rounds, and 27 with the fix. One run each.
- **Cause.** For 16 minutes after a table's last routed query, a former owner dropped every entry of that table that was idle for 20 s. That included joins with a table that it owns, and queries without an owner.
- **Fix.** It drops only the entries whose last use was no later than that query. One that is still needed can so be dropped once.
- **Tests.** `keepsAViewThatWasUsedAfterItsTableMoved` and `keepsAnEntryThatWasUsedAfterItsTableMoved`; both fail without the fix.
