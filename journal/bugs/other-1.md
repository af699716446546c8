# OTHER-1. A power loss soon after `cluster start` empties its configuration

Found by an independent tester (a model) of the operator's tools. `cluster.json` and `conf/` were empty, and the cluster could not start.

- **Cause:** They were written without fsync. So were the jars under `lib/` and the nodes' class archive. Exports already had one.
- **Fix:** Each is written under another name, fsynced and renamed, and its directory is fsynced.
- **Cost:** Six fsyncs for each new member, and two for each jar.
- **Test:** `ClusterDirectoryTest.syncsEveryFileBeforeItsRename` observes the order of the fsyncs. No power was cut.
