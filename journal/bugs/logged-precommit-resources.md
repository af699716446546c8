# Logged pre-commits needed a temporary directory and memory that nothing had checked

- **Found by:** an independent tester (a model) of shared redo logs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an unusable `java.io.tmpdir` and `ROCKSDB_SHAREDLIB_DIR` set, the coordinator started, and every two-phase load above 64 KiB got HTTP 500. | zstd-jni unpacked its library at the first such load. The JVM never repeats a failed class initialization. | It is loaded at the start, from RocksDB's directory. | `LoggedPrecommitResourceTest` |
| With `max_load_memory=8MiB`, a load of 70,000 rows was pre-committed, and its commit was refused with `used=0`. | The limit was half of a group, which is at least 2 MiB. The second phase reserves four times that. | The documented 32nd of `max_load_memory` applies. | `LoggedPrecommitResourceTest` |
| In `KafkaSinkTest`, second phases threw `NoSuchMethodError`. | Kafka's older zstd-jni was on the test's class path. The release archive was not affected. | The root POM manages the version. | `KafkaSinkTest` |
| The alert for a lost log advised truncating a hidden partition, and named no load. | It was the alert for a table's tablet. | It lists the transactions to abort. | `LoggedPrecommitDurabilityTest` |
