# RD4: the console kept the administrator's password in sessionStorage

- **Found by** a review of the project's records.
- **Symptom.** A browser writes that storage to disk, for session restore.
- **Cause.** It kept the operator signed in across a reload.
- **Fix.** The password stays in the page's memory.
- **Cost.** A reload asks for it again.
- **Test.** The long `ConsoleRefreshTest.storesNoPasswordInBrowser`.
- **Remains.** A manifest together with the cluster secret gives the unsalted verifiers that MySQL's challenge-response login needs. Exports and
  coordinator disks hold the rows of journaled pre-commits unencrypted, as the nodes' disks hold all rows.
