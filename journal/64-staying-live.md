# What the simulation found: safe, but not always live

The safety rules came from a model. The rules for when to take over and when to give way had only been reasoned about, and
every bug was among those or in flushing. None lost a write or served a stale read. Each now has a story, named in
[docs/guide/guarantees.md](../docs/guide/guarantees.md).

1. **A late put shut a node out for good** (2 of the first 500 seeds). Peers check a process's key against its `nodes/`
   record, and the node's previous process's put landed on top. Noticing it on reading the records would not help a
   leader, which does not read them. So a node writes its record again after 3, 6, 12... seconds: a put that is `t` late
   is undone by about `2t`, for some 25 puts a year.
2. **A petition was withdrawn by accident** (2 of 10,000). Any acknowledgement withdrew it, and a follower sent one after
   each restore. A leader that could hear but not be heard then kept the lease for ever.
3. **One hung upload stopped all flushing** until its timeout, 30 seconds in production, and made the leader hand over as
   if it had lost the bucket (4 of 10,000). The oldest upload now gets a second request after three seconds. Only the
   oldest: on a slow link, doubling all of them would make things worse.
4. **A hand-over went round in circles** (1 of 20,000). A stopping leader named a node that had just given way and was
   staying out. All waited three seconds for it, the leader took the lease back, and named it again. Being named now ends
   the staying out, and nobody waits for a successor that is dead or unwilling.
5. **A deaf follower won its vote back and deposed the leader** (1 of 60,000), through the same unasked acknowledgement as
   in 2. We had cured that symptom and left the cause. A node that has lost the leader now only answers.

## Where the simulation was wrong

- "No entry of an epoch that began after its successor's head landed is ever committed" is false of a correct protocol:
  if that successor never commits, a later leader may inherit the entry. Promise 4 is that the *deposed leader* does not
  commit it, and that is what is checked now.
- "The faults have ended" was declared while requests from before still hung, and while timers could still restart a node
  or empty its disk. The run now waits for the first two, and does no more of the last.
- Restores ran as if 2 or 16 requests were in flight, where the archive has 64, and with tiny chunks a node could hardly
  gain on the leader. They then ran as if 8 or 64 were, which
  [proved needless](69-corrected-tests.md): all four are drawn now.

## Left as it is

With only two voters one seal closes an epoch, so a follower that hears nothing waits six seconds in case it is the one
cut off. Losing the leader's *machine* in that state stops writes for 7 s of simulated time
(`go test ./test/sim -v -run Shrinks`). A killed process is noticed at once. With three voters the gaps are 0.13 s for a
kill and 0.6 s for a pause or a cut (medians of ten, with requests to the bucket taking 100 ms). The 7 s have
[since become 4](87-a-node-that-is-cut-off.md).
