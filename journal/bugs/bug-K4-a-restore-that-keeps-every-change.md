Closed by [681](../681-a-restores-writes-go-to-the-disk.md).

# K4, R7: A restoring follower keeps every change, and so restores for ever

**It showed** on nodes of 256 MiB whose 50,000 keys were overwritten 10,000 times a second. A follower with a slow link to the bucket logged `restoring again` without end, also after a restart.

**Cause.** `Run.Add` only appended. So the bound on what a restoring node keeps counted writes, not keys, and the run was thrown away before the restore ended.

**Fix.** The run keeps each key's last version in a map, at a constant cost for each change. Sorting the run whenever it nears its bound was turned down, since that takes too long for a step.
A chunk's run is bounded already, and still only appends.

**What remains.** The run also has a step of about 150 bytes for each entry, with its receipt. A restore that outlasts room for those, or for the distinct keys written, still begins again, from the state that it reached.
At 3,000 writes a second the steps take 27 MB a minute.

**Test.** `TestARunOfFewKeysDoesNotGrowWithTheirChanges` in `internal/kv/store`. Both original reproductions pass.

**Cost.** 64 bytes and two allocations for each key that changes during a restore.

**Attacked.** What remains can go on for as long as the writes do: in the simulation a follower with a full store and a slow link was still restoring after five minutes.
`TestAFollowerWithNoRoomForTheWritesOfItsRestoreCatchesUpInTheEnd` in `test/sim` shows it, and is marked as expected to fail. A fix needs the disk for the run, or the old state given up, and was not tried.
