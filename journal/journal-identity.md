# Journal identity, forced recoveries and id ranges

Raft assumes that a term and an index identify one entry. Two operations broke that: a recovery into a new journal at the
same addresses, and `force-recovery`, which can fork a journal. The first gets an identity, and the second new terms.

## Identity (feature level 3)

A leader whose journal has no identity appends an entry with a random id, which the state machine does not see. The first
such entry in a log counts. Once applied it is *committed*, and is kept in the member record and in every snapshot's manifest.

Every Raft request, reply and poll answer carries the sender's identity, last log position and snapshot index. Two members
*conflict* if one has a committed identity, and the other has a different committed one, or has passed that entry's position without
holding it. So a lagging member is accepted, and a disk of an earlier journal at level 2 is not.

- Conflicting members refuse each other's requests, so no term, vote, entry or read index passes between them. `ADD` refuses too.
- In a poll, a conflicting voter counts as silent. Counting it as empty would let two old disks outvote the current one.
- A starting member sets its files aside only if a majority of *its own* voters belong to one other journal, which has a
  leader. Its own journal can then elect nobody. A leader's word is not enough: an old disk of a single voter leads too.
  A running member without a leader polls for the same condition, and then deletes its watermark and exits.
- A bootstrapped voter that has never had a term counts as one that lost its data, if another voter has a log.

## Forced recovery (every level)

A forced member moves to the next multiple of 2^24 above the last term in the logs that it sees, plus the clock's minutes.
Several forced voters thus choose the same range. The minutes only order two recoveries from the same old disks.

Terms are then unique again, and Raft does the rest: a voter that returns cannot win, and its unapplied entries are truncated. A new identity
was rejected, because it would discard the disks that agree, and several forced voters would have to agree on it before an election.

A member whose *committed* entries contradict the leader's exits before the library sees the request, and its next start sets
its log and snapshots aside. Until then, it refuses a read index from a term that it has not entered, or that it has reached only with entries of earlier terms.

## Id ranges

The epoch is the fence's epoch plus the term, so it counts both kinds of recovery, and the nodes store it. `Epochs.getGeneration`
rises by two with each. `IdRanges` divides each kind of id into ranges, and gives a generation the first range that starts a whole range above
the known ids and whose number equals the generation modulo 256. Two recoveries thus get different ranges, whatever backup they start from.

The first master after a forced recovery sees that its term is in a new range. Before it begins its epoch, it reads the nodes'
epochs, and passes a generation that an earlier recovery from the same disk has used. It never passes a fence, since the nodes then
belong to another journal. If they know a recovery in its term's range, it needs an order of its own ([HISTORY-13](bugs/history-13.md)).
`BeginEpoch` moves the allocators and records the skipped ids. Replicas and staged rowsets with those ids are never deleted.

That record needs level 3. Below it, the master raises the level if a node has an epoch that the journal has forgotten,
which proves the disk outdated. Otherwise it leaves the level and the allocators alone, as after a plain power loss.
