# WRITES-4: one request without a label was stored twice

**Found by:** an independent tester (a model) of the write path.

**Symptom:** A `group_commit` load from Apache HttpClient whose commit stayed undecided for `load_commit_timeout` stored two
copies.

**Cause:** `KafkaConnectorRoute` repeated it, and each attempt drew a new label.

**Fix:** The route draws one label for all attempts. They also share the request's `timeout`, though the last one gets at least a
second.

**Cost:** None.

**Test:** `KafkaConnectorRouteTest.attemptsOfUnlabeledLoadShareOneLabel`.

**Remaining:** An attempt that finds the label taken by an earlier one reads no rows, so its `Success` has `NumberLoadedRows` 0.
