# JOURNAL-7. A master with a hung disk prevents elections

Found by an independent tester (a model) of the journal. Two healthy voters stayed followers of a master that had stepped down.

- **Cause:** SOFAJRaft stores the next term before it stops its heartbeats.
- **Fix:** A member sends no heartbeat of a term once it has begun to store a later one.
- **Cost:** None.
- **Test:** Only the tester's reproduction, which passed once.
- **Remains:** It has no regression test. A master whose apply thread hangs on a read does not step down.
