# CLIENTS-35: with `"$"` in `jsonpaths`, a delete event overwrote its row with NULL

Found by an independent tester (a model) of the fixes.

**Cause.** The fix of [CLIENTS-32](clients-32.md) took a marker for data even if its object was copied only into a placeholder.

**Fix.** In a UNIQUE table, it is data only if a column stores that field.

**Cost.** None.

**Test.** `FieldMappingTest.namesCauseOfFailure`. The case was written with the fix; the tester's script showed the bug.

**Second fix.** A marker that only a skipped header line named was not recognized. A skipped line with a value for each field now declares its
markers, as a header row does. Test: `IgnoredInputTest.storesNoRowWithDeleteMarkerOfSkippedHeaderLine`.
