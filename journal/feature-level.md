# A journaled feature level

## Problem

Release 0.1.0 ignores unknown fields and turns an unknown record into a rejection. In a cluster of two releases, one coordinator
would apply a record that another skips, and nothing would show it. A higher format version halts 0.1.0 instead, so it cannot
simply be raised either. Nearly every fix after 0.1.0 needs a new field or a new meaning of an old record.

## Options

| Option | Verdict |
|---|---|
| Stop all coordinators to upgrade | Minutes without loads, and no way back after the first new record. |
| The master raises the level when all members support it | The last restart would silently end the chance to go back. |
| A level for each feature | More combinations than anyone would test. |
| **One level, raised by the operator** | Chosen. `Feature` maps each change to its level, so call sites name the change and not a number. |

## Decisions

- **The level is the format version.** The entry that raises it already has the new version. 0.1.0 has no other check that stops
  it, so an old member that the master overlooked halts at exactly that entry. Below the level, entries and snapshots are what
  0.1.0 writes.
- **A new cluster raises it in the entry of its first `BeginEpoch`,** so no failover leaves a new cluster at level 1.
- **A defect in replay stops the member, from level 2 on.** At level 1 it stays a rejection, because old journals may hold such
  records. Stopping is dangerous too: replay is deterministic, so one bad statement would stop every member, at every restart.
  The master therefore replays each command and import step on a copy before it journals it, and fails the statement instead.
  Commits are tried first too, since they carry [preconditions and job updates](commit-record.md).
- **The member check runs twice,** on the statement's coordinator and on the master. A master of 0.1.0 would answer the unknown
  request with a misleading error.
- **A joining member is checked too.** The first version relied on 0.1.0 halting at the first entry of format 2. But Raft adds a
  voter that has *stored* the log, replayed or not, so a single voter that added an old one could lose its majority. Members now
  state their highest format version, and the master refuses before it changes the membership.
- **A removed setting stays an error.** Ignoring it would silently drop a limit that the operator chose. The first upgraded
  coordinator refuses to start and points to the changelog, while the others keep serving.

## The upgrade test

`RollingUpgradeTest` runs the jars of 0.1.0 beside the current classes: two upgrades, one rollback, the rest, then level 2. Every
member is master once in each mixed state, and snapshots are written every 30 entries, so each release reads the other's. It takes
about two minutes on an 8-core VM.
