# A member that a test had paused could still answer

- **Found by** CI, where `FailoverTest.appliesLabelSentToAllCoordinatorsOnceWhileMasterIsKilledOrPaused` failed once on commit cf8d0319.
- **Symptom.** `waitForMaster` returned the master that the test had just killed or paused.
- **Cause.** `MemberProcess.kill` waits for the exit, but `pause` returned as soon as SIGSTOP was queued. Linux stops a process when the
  receiving thread is next scheduled, and the other threads run until then. On 8 busy cores, a real coordinator was still running after 100 of
  600 signals, and after 9 of them it answered `/api/health` as master. The logs of the CI run were not available.
- **Fix.** `pause` waits until `/proc` shows the stop. With that wait, the same experiment got no answer in 1,200 signals, of which 187 were late.
  `FailoverTest` is unchanged. All tests that pause a member of a local cluster use this method; coordinators do not.
- **Test.** `MemberProcessTest.isStoppedWhenPauseReturnsOnBusyMachine`.
