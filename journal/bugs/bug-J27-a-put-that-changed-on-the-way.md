# J27: One bit that changed on the way to the bucket lost a confirmed write

**Found by** a reviewer, from reading. The author of the fix reproduced it with real processes.

**How it showed.** A proxy before the bucket flipped one bit of one put. The store acknowledged it, and a node without voters confirmed the write. The chunk was damaged, or the head was,
so the write had no sound copy in the bucket. With voters the same fault would cost history, and the keys once the nodes were replaced.

**Cause.** Objects have checksums, but only their readers looked at them. A put had none that the store knows, and its body was not signed. TCP's own is 16 bits, and TLS may end at a balancer.

**Fix.** Every put has a `Content-MD5`. The store refuses a body that differs, which to the node is a failed put like any other. The SDK's newer checksums are cheaper, but not every store knows them.
The emulator checks the header now. A store that ignores it is no worse off than before, and the probe does not tell.

**Test.** `TestAWriteSurvivesThoughABitOfItChangesOnTheWayToTheBucket` in test/e2e, for a head and for a chunk. Both failed before. The tests against SeaweedFS still pass.

**Cost.** One pass of MD5 over all that is put, before the put begins. At full size that [does not show](../runs/run-2027-01-06-what-the-fixes-cost.md#a-checksum-on-every-put). No format changes.

**Attacked** at b89f418 on three nodes with 16 writers for 70 s, six kills and two emptied disks. A proxy flipped one bit in 12% of the puts' bodies (heads, chunks, indexes, snapshots, records and probes), or in 10% of the ETags, with three voters and with none; or in 30% of the listings, with three.
Each confirmed write was read and watched, `cairn verify` passed, and all were there after a start from the bucket alone. At 2b1ef41 the same puts damaged the head, and the cluster stopped.
Flips in 8% of the gets lost nothing either. But **one bad read of the head is believed:** a running node halts for a second, and one that is starting can exit and advise `cairn recover`. A takeover reads the head many times, so at that rate
writes stopped after the leader was killed, for as long as the flips went on. With 0.7% for the head, the longest gap was 1.2 s. The run at 8% with three voters proves nothing about loss, since the script emptied two disks while there was no leader.
Only the emulator was used. The test failed 5 of 5 runs without the fix, and passed 10 of 10 with it.
