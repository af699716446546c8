# OPERATOR-12: a node that was down during a recovery never took a tablet again

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A decommission that needed the node did not end.
- **Cause.** Its unlisted replica was never dropped, and a node holds one replica of a tablet.
- **Fix.** Repair drops that replica when it needs the node, if a majority of the voters has the visible version and the leftover
  has no higher one.
- **Cost.** None.
- **Test.** `UnlistedReplicaTest`. It was not run before the fix.
