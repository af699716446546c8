# HISTORY-2: the master kept a timer for every committed journaled load

Found by an independent tester (a model) of request histories. The heap grew by 240 bytes a load, for three days.

**Cause.** A second phase advanced only its shared transaction, and a closed term cancelled no timer.

**Fix.** It advances its pre-commits too, and `Term.close` cancels all timers.

**Cost.** A map entry for each pending timer.

**Test.** `MasterResourceTest`.
