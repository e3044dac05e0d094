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
