# HISTORY-20: a failed `ALTER TABLE` kept its earlier partition clauses

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `DROP PARTITION p1 FORCE, RENAME PARTITION p2 p1, DROP PARTITION p3` beside a pre-commit in `p3` told the client to retry, and
  the retry purged the former `p2`. Two `REPLACE PARTITION` clauses gave "Nothing was replaced" after the first had been.
- **Cause.** Each clause was a request of its own.
- **Fix.** `ClauseBatch` sends the clauses as the steps of one request. With no commit or other command in flight, the master previews and checks
  each step on the result of the previous one, and then journals all of them in one entry. Records and replay are unchanged. Earlier masters do
  not know such a request, so it needs level 3.
- **Caused by the fix,** and found by its independent tester (a model). Steps did not wait for the first heartbeats after a failover; now they do.
  Two partitions that one statement drops under one name have no order, so `RECOVER` chose the wrong one. It now asks for the id.
- **Cost.** The table's commits (at level 3, all) wait for two journal round trips during a statement with several such clauses, and for its preview.
  That took 9 to 12 s for 9,000 clauses on a busy machine, so a request has at most 500. What a clause purges does not yet count as free for the limits of a later one.
- **Test.** `replacement.test`, `CommandPreconditionTest`.
- **Second fix.** A clause on temporary partitions that depended on an earlier one still started a second request, because its command carries ids that
  replay assigns. `ADD TEMPORARY PARTITION` turned out not to need that: replay derives its lower bound, and its base versions can name the partitions that
  earlier clauses install. `REPLACE PARTITION` or `DROP TEMPORARY PARTITION` of a changed name is now refused before anything is applied, as are over 500 clauses.
- **Remains.** `SHOW CREATE TABLE` prints up to 4,096 `ADD PARTITION IF NOT EXISTS` in one statement. Such a statement is still applied 500 clauses at a time.
  It removes nothing and can be repeated.
