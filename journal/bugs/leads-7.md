# LEADS-7: an unread delete marker such as `"True"` became an upsert

**Found by:** an independent tester (a model) of the earlier testers' leads.

**Symptom:** The key stayed, and its values became NULL.

**Cause:** `JsonFieldExtractor` compared the marker with three exact strings.

**Fix:** `InputFields.marksDeletion` parses it as the marker column would.

**Cost:** None.

**Test:** `IgnoredInputTest.rejectsEverySpellingOfUnreadDeleteMarker`.
