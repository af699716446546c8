# RUNBOOK-6: coordinators were ready before their adoption

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** Loads and commits got errors that are not retryable, and `DROP ... IF EXISTS` succeeded without effect.
- **Cause.** Nothing marked a journal as awaiting an adoption, and readiness ignored a running import.
- **Fix.** With `bootstrap_for_adoption`, the first entry begins an import for no tier yet. During any import, `/api/ready` and HTTP clients get 503, and SQL clients `UNAVAILABLE`.
- **Cost.** The setting needs level 3. A cluster with preloaded labels is not ready.
- **Test.** `AwaitedAdoptionTest`, which was seen failing only for HTTP clients.
- **Second fix.** `SHOW DATABASES` and `information_schema` answered from the empty catalog, and now get that error too.
- **No fix is possible for the rest.** The tester's script bootstraps without the setting, and so still fails. Such a cluster equals a new one that will never adopt anything, which must be ready. `isNotReadyBeforeAdoptionWithDefaultSettings` is expected to fail.
