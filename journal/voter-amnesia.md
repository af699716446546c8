# A voter that returns with an empty, old or damaged disk

## Problem

Raft assumes that a disk never forgets. Let A lead, B follow and C lag. A and B acknowledge 100 entries, A dies, and B
returns from a backup. B and C elect a leader without those entries. In prototypes on both SOFAJRaft and Ratis, this lost
100 of 200 acknowledged records. An old disk is internally consistent, so nothing on it shows that it is old.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on an empty disk | Misses old disks, which are the dangerous case. |
| Rejoin under a new id at every start | Safe, but needs a running majority, so a cluster could never restart as a whole. |
| Ask a majority what they hold | Unsafe: B and C are that majority. |
| Ask every other voter at every start | Safe, but a plain process crash while another voter is down would stop the cluster. |
| **Ask every voter, unless a watermark in memory proves the disk current** | Chosen. Process restarts cost nothing; reboots and disk faults wait for all voters. |

The answers give a *floor*: the highest term and log position. The member takes that term with its vote spent, and
neither stands nor votes for a log below the floor until it has caught up.

Three details came from a prototype that lost records without them: an answer waits for the answerer's own fsync; answers
name further voters to ask; and the watermark stays invalid until the floor is reached. Two came from an exhaustive model:
one round of questions allowed two leaders in a term, so there are two; and a floor at an entry that was later truncated
left nobody electable, so a leaderless member asks again.

## What building it added

- **Filtering vote messages is not enough.** A cluster grows from one voter to three, and the founder returns with a disk
  from its time alone. It elects itself without sending anything. The guard had to move into the storage of the vote.
  With that guard removed, `MembershipTest` shows two leaders in term 3, at applied indexes 12 and 28.
- **The watermark is named after the address, not the directory.** The first idea was to name it after a random id
  stored in the directory. Then wipe, run, and restore an older backup: the backup finds its own old watermark, which
  matches. Other members attribute votes to an address, so the last process at that address must have the last word.
- **All voters answering is not enough either.** If two of three disks are lost, the floor is whatever the third holds.
  Members now say when they know that they lost data, and a majority of those waits for the operator, unless their
  watermarks prove that the survivor has everything. The single-voter cluster is the same rule with a majority of one.
- **"Cannot open" is not "damaged".** Treating every open error as damage would make all voters on a full disk set their
  logs aside at once. The log is inspected read-only, and only corruption or a missing file counts.
- **A removed voter must not be waited for**, but a disk shows only through a snapshot that the removal committed. So a
  change of voters triggers a snapshot.
- **An empty voter blocked elections.** The library refuses a pre-vote from a candidate that is not in its configuration,
  and an empty disk has none. The first test of two wiped voters passed only because the survivor was still the leader;
  a test of the operator's override hung. A recovering member now answers pre-votes itself.
- **Bootstrap writes no watermark.** A directory that is bootstrapped again by mistake then recovers like an empty one.
  The cost is that a new cluster needs all its voters for the first election.

## Evidence

`VoterStateLossTest` runs the case above with nine disk faults, on real sockets and files. With the floor check removed from
vote requests, `voterBelowItsFloorElectsNoLaggingVoter` elects the lagging voter. `RandomFaultTest` mixes wipes,
rollbacks, reboots and partitions under writes and reads. Its long form found two shutdown faults: a snapshot that
finished after `close` recreated the watermark, and `close` could interrupt the library's start and leave RocksDB locked.

Not covered by a test: the second round of questions and the lowering of a floor, which rest on the model, and real power
loss. A majority of old disks after a reboot is found [on the nodes](bugs/ra6.md). A virtual machine reverted with its memory is not.
