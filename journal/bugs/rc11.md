# RC11: a defect in the replay of a commit would stop every coordinator

Found by a review of the project's own records. No trigger is known.

**Cause.** The master previewed only commands.

**Fix.** It previews commits too, and journals an abort if that throws. A second phase is refused, and stays pre-committed.

**Cost.** The master replays each commit twice. Not measured.

**Test.** `CommitCheckTest.abortsCommitWhoseReplayWouldThrow`, with an invalid record in the label index.

**What remains.** A defect that needs the effect of another record in flight.
No fix was tried: `Term.previewRecord` replays on the committed state only, and no such defect is known.
