# Judging a fault run by the bucket's history

## The problem

A full-size story records up to about 500,000 operations and 5 million watch events. Requests are sent on a
timer, so thousands are in flight at a stalled node, and hundreds end unknown. The promises cover
multi-key transactions, ranges, past revisions, watches and key leases. Someone has to say whether all
of that was right.

## Options

1. **Search for a linearization of everything** (porcupine over the whole store). The search is
   exponential in the number of concurrent operations, and says nothing of watches. Not built: we would
   have had to slow the load until requests no longer pile up, and the pile is what finds stale reads.
2. **Take one watcher's stream as the truth.** It needs no access to the bucket, but a node's answers
   are then judged by a node's answers, and it can't say that anything is durable. It is used only for
   the run against etcd, which has no bucket.
3. **Take the bucket's history as a claimed order, and verify the claim.** No search is needed: each
   revision must be exactly the effect of one recorded request, each answer must be true of the revision
   that it names, and nothing may be ordered before what some client had already seen. Chosen.

Option 3 trusts the product's chunk decoder and its revision numbers. So two register keys get
closed-loop clients, and porcupine checks those from values and times alone.

The history is read while the run goes on, from the emulator's files. Reading it afterwards would have
meant turning off deletion in every story, and deletion during a failover is worth attacking. It also
lets the reader see a head that goes backwards.

Values are recorded as 64-bit digests, and no two are alike, so a value names its write. That is how a
write with an unknown outcome is found, and how a refused one is shown to be absent.

## What we got wrong

Both mistakes were the recorder's, and both accused Cairn falsely.

- A client called `Resolve`, lost the reply, and repeated its write. The answer, "resolved as never
  applied", was counted as a failure of a healthy node. It was what the client had asked for.
- With `-seed 6` a key lease seemed to end 2.5 s early. Its node had been killed 1 ms after a
  `LeaseRevoke` was sent. The revocation applied; etcd's Go client sent it again without saying so, and
  reported "lease not found", which we recorded as "not applied". The recorder now uses the bare stub.
  The check itself did not change. Users of the stock client should know this, of etcd as of Cairn.

One trap was avoided by reading the client first: after reconnecting, a stock watch "from now" that has
had no event resumes *at* its creation revision, and so may be given a change from before it began.
Watches from the present therefore use bare gRPC here.

The same clients and checks pass against etcd 3.7.4 (`go test -v ./test/faults/load`: 4,578 operations
and 13,159 events in the first run), which is the evidence that the model is etcd's and not merely ours.
