# RD4: the console kept the administrator's password in sessionStorage

- **Found by** a review of the project's records.
- **Symptom.** A browser writes that storage to disk, for session restore.
- **Cause.** It kept the operator signed in across a reload.
- **Fix.** The password stays in the page's memory.
- **Cost.** A reload asks for it again.
- **Test.** The long `ConsoleRefreshTest.storesNoPasswordInBrowser`.
- **No fix is possible for the rest.** A manifest together with the cluster secret gives the unsalted verifiers that MySQL's challenge-response login needs. A coordinator
  has no other input after a restart, so whoever has both can compute what it can; [password-storage.md](../password-storage.md) has the alternative for a single
  user. `AuthenticatorTest.clusterSecretRevealsNoUnsaltedVerifier` is the expected failure. Exports and
  coordinator disks hold the rows of journaled pre-commits unencrypted, as the nodes' disks hold all rows.
