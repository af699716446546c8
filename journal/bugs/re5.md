# RE5: a retry across a swap at level 1 was advised to use another label

Found by a review of the project's own records. That advice would duplicate the rows.

**Cause.** Level 1 records no replacements.

**Fix.** The reply now says that the table has the rows already if it took the other one's name and rows. That is only a mitigation.

**Cost.** None.

**Test.** `WriteKnownIssuesTest.recognizesRetryAcrossSwapAtLevelOne`, which is still expected to fail.

**What remains.** The status is still `LABEL_EXISTS`. At level 1, the stored state after a swap equals that after a load into the
other table, so no reply can tell them apart. Recording the swap would make replay differ from release 0.1.0.
