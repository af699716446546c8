# A replica move failed a streamed load at its commit

- **Found by** a run on 1,008 nodes: without any fault, 14 of about 9,000 loads failed with "fewer than 2 voting replicas have staged the rows".
- **Reproduction.** Six nodes, decommissioned and restored in turn under ten loads of 1.3 MB a second: 6 of about 330 loads failed. In the simulator it needs
  a third replica that lags by more than a move takes.
- **Cause.** The commit left as soon as two of three replicas had staged the rows. If a promotion replaced one of these two before replay, one was left, and the refusal is final (S4).
  A buffered load is then written again, but a streamed one has no rows left. Its pins named all three replicas, so the master saw no harm in one move, and they ended with the last chunk.
- **Options.**

  | Option | Verdict |
  |---|---|
  | Always wait for all replicas | A slow node would delay every large load without bound. |
  | Always pin exactly the two staged replicas | A pin lasts 4 s, so a busy table could never move. |
  | The master returns a doomed commit instead of journaling it | A new meaning of a peer call, which needs a feature level. |
  | **Wait 200 ms for all replicas, and otherwise pin the staged ones** | Chosen. |

- **Fix.** A commit that names all three replicas survives one move, and the existing pin blocks a second. Otherwise `ReplicaPinner` pins the staged replicas, the master answers
  once the replica changes that it has already planned are decided, and the writer checks the layout after a read barrier. If a move came first, it waits for the slow replica.
  Pins now last until the commit is decided, are sent again when a replica fails, and cover the redo log of a streamed two-phase load. A stream takes the same steps before it leaves out a slow node.
- **Cost.** Beside a slow node, a streamed load's commit takes 200 ms longer, and the other two replicas of its tablets cannot move for 4 s.
- **Test.** `MovesUnderLoadTest`.
- **Remains.** A buffered load still relies on its retries.
