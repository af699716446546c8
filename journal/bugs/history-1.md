# HISTORY-1: a partial update after a `Publish Timeout` was refused or dropped

**Found by:** an independent tester (a model) of recorded histories.

**Cause:** The defect of [WRITES-5](writes-5.md), which has the fix and the test.
