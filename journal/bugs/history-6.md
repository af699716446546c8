# HISTORY-6: a large partial update kept a key that it had created and deleted

**Found by:** an independent tester (a model) of recorded histories.

**Symptom:** The load got `Success`, and the key stayed. It needed an omitted time default, and the two rows in different chunks.

**Cause:** `NewKeyRule.mergeRows` omitted the deletion of a key without a stored row, and a lookup cannot see the load's earlier
chunks.

**Fix:** Such a deletion is now written. The exception is a table whose sequence column is the omitted time, where the deletion of
an absent key would hide later rows. There, `CreatedKeys` tracks the keys of earlier chunks.

**Cost:** On those tables the created keys take load memory. If they do not fit and the load then deletes an absent key, it is
refused.

**Test:** `PartialUpdateTest.largeLoadDeletesKeyThatItsEarlierChunkCreated`.
