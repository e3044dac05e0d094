# A node that is cut off

## Two voters, and a leader that goes silent

With two voters one seal closes an epoch, so a follower that hears nothing could take over at once. But it may be the one
that is cut off, and would then depose a leader that clients can reach. It waits until a live leader would have dropped
it. That was 6 s: one for the leader to give up on it, three more because a leader short of a quorum is in no hurry to
empty the voters, and a put.

Those three seconds are there so that a majority which is merely cut off can still take over by sealing. Two voters
have no such majority. So a leader with two now empties them as soon as it gives up on the other, and the follower waits 3 s.

| longest gap between confirmed writes when the leader loses power, ten seeds | median | worst |
|---|---|---|
| before | 6.99 s | 7.07 s |
| after | 3.97 s | 4.00 s |

    go test ./test/sim -v -run 'Shrinks|TwoVoters'

The times are simulated. The wait still leaves about two seconds for the leader's put. If that takes longer the
follower takes over needlessly, which is safe. The price: a leader that dies between one and four seconds after its last
follower now leaves a head without voters, and its successor waits out the lease.

## Watchers on a node that the others have left behind

As in etcd, a watch that requires a leader ended 3 s after its node had lost one, and any other watch stalled for as long
as the cut lasted, though its client had two good endpoints.

- **End them sooner with `no leader`.** Not built. Kubernetes answers that error by listing everything again, which costs
  more than the seconds saved, and a node cannot tell its own isolation from a slow failover.
- **Hang up on all clients.** Not built. It would move their writes too, but end serializable reads, and a client with one
  endpoint would never hear `no leader`.
- **Ask the bucket.** Chosen. A node without a leader reads the head anyway. If for 300 ms that shows entries or an epoch
  that its own log lacks, the cluster is going on without it. It then ends and refuses watch streams with `Unavailable`,
  which clients answer by resuming on their next endpoint, with no list and no error.

| from the cut until every watcher has a write made after it, seven runs on a busy machine | least | median | most |
|---|---|---|---|
| on a follower | 2.4 s | 2.6 s | 2.7 s |
| on the leader | 1.2 s | 2.3 s | 2.6 s |

    go -C test/compat test ./clients -run LeftBehind -v -count 7

Most of a follower's time is the wait for the next flush. An idle leader takes up to 5 s, since it has no reason to look at the head.
The first version looked only at the tip, which a deposed leader does not read again for three seconds; hence the epoch.

It did *not* move the benchmark's p99 to the last watcher with the leader cut from its followers: 3.0-4.7 s before and 2.6-3.6 s
after, five rounds each, is within this machine's noise. That fault lasts only 3 s, and the writes sent to the node wait out
their 2 s timeout whatever its watchers do. Nor does it help a node that is paused, or cut off from the bucket too.

    go run ./bench failover --scale 0.05 --rate 300 --calm 0s --rounds 5 --faults cut-from-followers
