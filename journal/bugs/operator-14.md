# OPERATOR-14: `ADMIN CHECK TABLE` left a lost tablet out

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** It listed only `OK` while queries failed.
- **Cause.** Its rows came from the voting replicas.
- **Fix.** It lists every tablet of a loaded partition, as `INCOMPLETE` if fewer than `replication_num` replicas vote.
- **Cost.** None.
- **Test.** `RepairProgressTest.reportsLostTabletInTableCheck`.
