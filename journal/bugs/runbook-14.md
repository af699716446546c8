# RUNBOOK-14: a deposed master's export passed the test for going back

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** The export named its own coordinator as master, and lacked ten acknowledged loads.
- **Cause.** Only the coordinator's own image was consulted.
- **Fix.** `JournalCopy.checkEpoch` refuses a journal if a node has accepted a later epoch, or if no node answers.
- **Cost.** One probe of each node. A recovery from an outdated copy needs `--allow-outdated`.
- **Test.** `StaleExportTest`.
- **Remains.** A later master that reached none of the answering nodes is not detected.
  No fix was tried: only the silent nodes hold its epoch, and requiring every node would let a dead one block the export.
