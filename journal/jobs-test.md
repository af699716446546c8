# Independent test of jobs, ownership, and the changes to logins and masking

An independent tester (a model) read the code, and then aimed at rule S15, [jobs.md](../docs/jobs.md) and [security.md](../docs/security.md). Unless a row says otherwise,
it ran real clusters of 1 or 3 coordinators and 3 or 4 nodes on a shared machine, with a `replica_check_interval` of 3 to 50 s. No case lost data or gave a wrong answer.

## Bugs

| Case | Before | After |
|---|---|---|
| [JOBS-1](bugs/jobs-1.md): all members stop, and the coordinator starts first | 26 and 8 of 64 tablets skipped in two runs; 0 if the nodes start first | 0 |
| The same cause with 180,000 simulated tablets, and 12 hours of failed scans | 501,639 of 540,000 replicas read in the interval | All |
| [JOBS-2](bugs/jobs-2.md): `SIGSTOP` of a node | No progress until it resumes, and 2 permits held | Normal progress; its tablets are read after it resumes |
| [JOBS-3](bugs/jobs-3.md): raising the level, in the simulator | The alert ends | It stays |
| [SECURITY-4](bugs/security-4.md): 40 statements with marked secrets | 16 leaked into a profile, an error or the log | 1, an unquoted word |
| [RD3](bugs/rd3.md): the previous password of an account with only a salted hash, in a unit test | It takes tokens | It takes none |

## What held

- **Failovers,** under loads and a loop of `CREATE`, `ADD COLUMN`, `DELETE`, `DROP COLUMN`, `TRUNCATE` and `DROP`, with open pre-commits. A frozen runner's job moved within 2 s.
  After a killed master the passes went on. No listing showed a failed job or a false inconsistency.
- **`PAUSE` and `RESUME`** on alternating coordinators: the next listing, on another one, always showed the pause, and the progress did not change. Unknown, negative and
  oversized ids, and finished jobs, get clear errors.
- **Recovery** from a backup with a running job, into a new cluster that had a job of its own with the same id as one in the backup. The pass continued, and later ones followed.
  A cluster at level 3 refuses that backup, and names the level.
- **Dropping a node** cannot fail a scan with an unknown node id, since `DROP BACKEND` is refused while the node holds replicas.
- **Owners.** The block of a load's `txn_id` shows which coordinator wrote it. For 16 tables, loads through all three coordinators had one writer, and the tables were divided in the same
  way with 0.3.0, after each step of a rolling upgrade, and at level 4. Sums were right on every coordinator. High byte rates, at which a table gets several owners by design, were not tried.
- **The topology** was only read, against the code that it replaced. No difference in behavior showed.
- **Guessing.** 300 guesses over both ports, interleaved with the previous and the right password, got 12 and 13 answers in 3 s. 200 logins with the previous password locked nobody out.
  A rejected password works at once after `ALTER USER` or `CREATE USER` makes it right.
- **Journal growth,** by reading: a step is at most one record in 500 ms outside a catch-up, a retry's message one in 10 s, and 100 finished jobs are kept.

## Wrong guesses

- A simulator test that killed a node at 7/8 of the interval passed on the defective code. The runner's clock was skewed, and the pass had already ended. It now waits for the job's percentage.
- The first test of JOBS-3 passed too: a new pass starts at the clock's position, and so found the tablet of the last step again.

## Not tried

A damaged file on a real node across a failover; a runner that is partitioned from some nodes; a job of a kind with effects, since none exists.
