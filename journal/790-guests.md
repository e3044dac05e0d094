# Guests: a restart in an outage

Decision: with `--succession`, a node that restarts during an outage borrows its state from a follower, and is known by a key on its disk. It serves, and does not vote. 2027-01-08. Stands.

## The problem

A starting node takes a head, a state, its peers' keys and their trust from the bucket. So with [the line](700-the-line-of-succession.md) a cluster outlasted its leader, but that node stayed away for the rest of the outage.
[guest.go](../internal/replication/protocol/guest.go) has the rules.

## The options

| option | why not, or why |
|---|---|
| Wait for the bucket, as [701](701-trusting-disks.md) decided | It remains the fallback, and the only way with the setting off. |
| A local snapshot, written once the outage begins, as in [321](321-a-restart-in-an-outage.md) | Every node writes all its data just when the disk is needed for the backlog, and one that crashes early has none. It is also a new stored format. Not built again. |
| **A follower lends its state** | It costs nothing until a node restarts. The state is recent, so the guest need not replay hours of backlog. It needs a live follower, which a leader's quorum has anyway. |
| Keep the process's key on the disk, as in 321 | A key would no longer stand for one incarnation. |
| **A second key, the pass, which signs each process's key** | Peers honour it only in an outage, and each ordinary start replaces it. With encryption it is encrypted, and is of no use without the proof of the key. |
| Give the guest its vote back | 321's reasons against that stand, and `--trust-disks` rests on no vote being inherited. |

The protocol gains a file of 70 lines and four tests of one flag. The rest is outside it.

## Figures

One run on a busy machine, of three nodes with `auto`, 600,000 keys with values of at most 1,000 bytes, and 3,000 writes a second. The leader was killed 12 s into an outage, and then twice more as a guest.
From its start until `/serving` passed took 2.2, 2.3 and 1.8 s. The longest gap between writes was 213 ms, and the audit of every key and watcher passed.
**We did not measure 4 GB of values, or hours of backlog.** A guest copies its large values from its peers, which may include the leader.

## What the checks found

- **A guest could read no past revision that had left its memory,** so a paged list hung. The index of history loads from the oldest revision on, which only the bucket has. The simulation has no such index; the test of real processes found it.
  A guest's index now starts at its spill. Older reads use the bucket's own indexes, as when there is no room for them.
- **The model** has 2.1 million states with a loan, and catches both of its planted mistakes: lending what is not committed, and dropping the guest's own log.
- **Of five mistakes** planted in the simulation, "a guest seals" was missed at first. While the line is open other rules refuse that seal too, so it got a story with the line shut.
- **With the setting off,** 150 seeds of `TestSeeds` gave the same trace as before, line for line. 5,000 fresh seeds passed, with their share of every other kind.
- **The promise check** passed all three runs of the two new faults: with `auto` (seed 791), encrypted with a change of key between them (792), and with `always`, users, churn and two proxies (793).
  In the last, 92 reads of old revisions timed out while they waited for the bucket.
- **One of 1,500 seeds of `TestGuestSeeds` failed, and we left it so.** In seed 790290 a node was not ready a minute after the bucket's return. It was no guest, and had started from the bucket.
  That world has no snapshots, and the restore read 13 chunks a second. It had to start again after 27 s, and was at 320 of 398 chunks when the limit came. No promise of safety broke.

Two of the new stories were wrong as first written.

| story | what was wrong | now |
|---|---|---|
| `TestOnlyAFollowerLendsAndOnlyInAnOutageToANameThatHasFallenSilent` | Its network had no heartbeats, so one follower never heard the other. | It has them, as the real transport always does. |
| `TestAGuestWithAnOldOrEmptyDiskCatchesUp` | One telling in 60 failed before any node restarted. Its backlog of 128 KiB filled before the spill began, and writes paused for 1.03 s, against a limit of 1 s. | The same limit runs from the first spill, and also through both restarts. |
