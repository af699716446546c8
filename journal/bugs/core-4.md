# CORE-4: a pre-commit timeout above 292 years stopped every master

Found by an independent tester (a model) of the core, and by another as REVIEW-3. With `load_precommit_timeout=999999d`, the term
restarted forever, also after the setting was corrected.

**Cause.** `Duration.toNanos` overflowed in `ThreadEventLoop.schedule`, on a journaled value.

**Fix.** The conversion saturates, which also repairs such a journal or manifest. Every duration setting is capped at 100 years.

**Cost.** None.

**Test.** `ThreadEventLoopTest` and `SettingsTest`.
