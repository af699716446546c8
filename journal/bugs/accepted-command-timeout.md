# An accepted DDL statement was reported as a timeout

- **Found by** an independent tester (a model) of the write path, by reading. It was not run on real processes.
- **Symptom.** If a coordinator's metadata lagged for 60 s after the master had accepted its command, the client got a plain timeout. Repeating a swap undoes it.
- **Cause.** `RemoteMasterClient` passed on the failure of its wait for the local image.
- **Fix.** The error has the code of an unknown outcome, and says that the change has taken effect.
- **Cost.** None.
- **Test.** `MasterChannelTest.acceptedCommandIsNoFailureIfLocalMetadataLags`.
