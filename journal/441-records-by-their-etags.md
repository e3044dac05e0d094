# 441: The records are listed, and only those that changed are read

**The problem.** A stress test killed the leader while the bucket allowed 3 reads a second, or 20 with 50 old node names. The cluster was still down a minute later.
A winner read every record twice. Each pass was all or nothing, tried each failure four times with no pause, and forgot what it had read. Meanwhile every node
polled the head with three reads in flight. So the nodes used up the allowance themselves.

**Options.**

| | requests | as safe as before? |
|---|---|---|
| Read only the old holder's and the voters' records | 1 to 9 | No. A leader's put that changes the voters lands, and it dies. A node that the older head does not name takes over and serves. The older head is put back, and its winner reads none of the records that tell. The model finds this. Nor would a winner see a learner's record after the whole prefix is put back, which is now a story. |
| Delete old records | one for each live node | A record may be the only trace of a later head, and 50 recent names would still stop it. |
| Skip records whose time in the listing is old | 1, and those that changed | S3's times have whole seconds, and the bucket's clock may step. |
| **Keep each record with its ETag, and list** | 1, and those that changed | Yes. The evidence is the same as before. |

**What was built.** The last. By itself it is not enough, since every node rewrites its record each minute, and a follower never lists. So nodes send each other their
records as they land, and when a stream opens. A node that starts has read them all. Nothing is used unless a listing has just shown its ETag, so a lost or late message costs one read.

Each node now reads the head once as it loses the leader, and again only after half a second or a failed bid. After a failure reads go singly, and pause. A pass tries failed records again only if few failed.
The emulator now lists the ETags of small objects, as S3 does of all.

**Results.** The longest gap between writes of one client, with real processes and the emulator's default latency, on a machine that was overloaded throughout. The old names joined, and then left or were killed.

| the leader is killed while the bucket allows | v0.2.0 | now: median, worst |
|---|---|---|
| 3 reads a second | still down after 15 s, every time | 392; 712 ms |
| 20 reads a second, with 50 old names | the same | 346; 413 ms |

Without a throttle and with three names this change gains nothing: 668 ms against about 720.

**What failed.** A pause that doubled, up to half a second, left a bidder too slow to see that its held bid had landed, and two stories no longer reached their second winner. It now grows by 25 ms.
A slower read of the records showed an older race: it could bring back a petition of a process that had since been replaced. That is mended.

**What is left.** The listing still has a row for each old name, and a page for each thousand. If a node has missed 50 records, it needs 50 reads once: under 5 s at 20 a second in the simulation.
No real store was tried. One that lists no ETags, or other ones than it returns, is read in full as before.
