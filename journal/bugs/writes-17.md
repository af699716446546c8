# WRITES-17: a SUM wrapped across a raise of the feature level

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** A level 1 pre-commit of 6e18 into an empty partition, and a load of 6e18 after the raise, left a negative sum.
- **Cause.** After the raise the master left the decision to replay, which had never seen the pre-commit's bound.
- **Fix.** The master refuses such a load retryably while the pre-commit is open, as replay does in a loaded partition.
- **Cost.** Those refusals.
- **Test.** `UnjournaledConflictsTest`.
