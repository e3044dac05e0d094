The simulation deletes keys, attaches them to leases, and has limits on bandwidth, memory and disk. 2027-01-05, stands.

# Deletions, bandwidth, memory and disk in the simulation

## The problem

A million seeds passed while three things could stop a real cluster for good: large deletions that ran nodes out of memory,
a slow link on which no upload ever ended, and a log that filled its disk. The simulated clients only put, six keys of at most
300 bytes, and a simulated byte cost nothing. Two mistakes planted by a reviewer survived too: rule (d) without its 10% margin,
and a commit on a lapsed lease.

## Judging a deletion

The checks found each write again by the number in its value, and a deletion has no value. A write that puts nothing now always
has a request id of its own, which carries its number. A transaction that deletes and puts may still go without one. So one case is not
simulated: a bare deletion under an id that its node gave it. Nodes give ids in the same way to every command.

The changes that an entry should make are worked out by looking at every key, and not through the store's ranges or its index of
leased keys. That is what catches "a key stays attached to a lease that it has left".

## Bandwidth

Transfers take turns of 2 ms on a link. We did not build an exact fair share, with finishing times worked out again whenever a
transfer starts or ends. Turns need no such bookkeeping, and they give the places at which the real client asks the leader lease's
guard, and at which a paused process stops sending. Values are now random, since zeros compress to nothing.

## Memory

There were three ways to measure it. Only the last was built.

1. Ask the replica. But the mistake was in the replica's own sum.
2. Read the Go heap. All nodes of all seeds share one, and a seed would no longer replay.
3. Follow the replica's pointers by reflection, and add up the byte slices, each byte once. This stays right when the replica's
   structures change. It is too slow for large logs, so it runs twice a second, and only in plans with small limits.

We first meant to give each node one total, live keys included. On paper that cannot see the backlog's mistake: a deleted value was live a
moment before, so the total does not grow until chunks are built. The limit is on what a node holds *beside* its live keys, which
is also what the guides promise.

The first limit for the seeds was wrong twice, both times too low. It counted puts of the head as uploads, and it left out the second copy of a
chunk that hangs, which is by design (seed 851 at the time: 78,386 bytes of records, 268,850 of uploads, room for 307,072).

## It sees the three wedges

We copied `test/sim` and `memfs` from fdb378b, with the two disk stories, onto 1753ed3, and gave transfers the 30 s deadline that package `node` then had.
`go test ./test/sim -run 'Outrun|Deleting|LogFilled'`:

| story | at 1753ed3 |
|---|---|
| writes at twice the speed of the link, sizes divided by 128 | The tip stands still. In a longer run it had not moved ten minutes after the load ended, and the lease had changed hands 20 times. |
| 20 range deletions, sizes divided by 512 | A follower holds 9.4 MB of records, with a backlog limit of 1.6 MB. |
| the logs fill the disks during an outage | No disk has mended a minute after the bucket is back. |
| and the nodes lose power | `cannot open a sound log: ... no space left on device` |

All four pass now. Each old behaviour is in `mistakes_test.go`. One that we planted was *not* caught: a window for uploads that is fixed at
`UploadBytes`, and does not follow the link. The tip still moved at least every 15 s, presumably because under a steady load chunks that
start one after another also end so. The mistake in the list removes the window altogether, as the old code had it.

Emptying a full log before it is flushed took the seeds until 6,951 to catch, so it has a story.

## The two survivors

Neither had a check. A lapsed lease is no danger to safety while voters must seal, so nothing that a client saw went wrong. And the margin of rule (d)
matters only with no voters, clocks at opposite extremes, and a leader cut off from everything for a whole lease. There are now two direct
checks, and a story for each. Seeds out of 2,000 that catch them (`go test ./test/sim -run TestSeeds -seeds 2000 -failures 2000`, at bb44236):

| mistake | seeds | its story |
|---|---|---|
| committing on a lapsed lease | 128 | a commit 0.2 s after the lease |
| rule (d) without its margin | 1, and 0 without the direct check | replaced 0.72 s before its lease ends; without the direct check, a stale read |

## Cost

A thousand seeds took 25 core-seconds before and take 41 now, run side by side on a busy machine. Encoding and decoding heads is 44% of that.

## Corrected afterwards

- The memory check also counted a process that had just started. Until its restore ends, that holds all that its disk did, including flushed entries whose
  segments were not yet reclaimed (seed 5417 at 676b3d4). Such a process is now left out.
- Two stories went blind as the protocol changed around them, and the list of mistakes showed it. In the story of rule (c) with old answers, the taker bid from a stale
  head and so used up its old answer; it now reads the head first. In the story of key leases, followers no longer held writes back while the backlog moved quickly; it now has a slow phase too.
- A third story watched one write, and caught a leader that keeps a full backlog to itself only by luck. A new one counts each node's writes: a follower gets 28 to 55 applied
  against the leader's 121 to 156, and 0 to 2 with the mistake in.
- Five of about 70,000 fresh seeds (218434, 220033, 226597, 308225 and 327631) had a node that never caught up. Their plans could not be met: values of 3 KB with chunks of 4 KB or a window of 2 KB,
  so that a chunk or a round trip carried one write. In four a restore read 13 chunks a second, two at a time, while the leader made 24. Plans with such values now have
  chunks and windows that hold ten, as the shipped limits do. The system was not changed, and a node whose restore is slower than the writes still does not catch up while they last.
- [191](191-following-while-restoring.md) has since mended the system, and put back both those plans and the memory check of a process that has just started.
