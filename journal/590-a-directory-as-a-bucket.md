# A directory as a bucket

**Problem.** A first run needed S3 or the emulator, which is a test tool: one process owns its files, and it listens on a port.
A laptop, an edge box and an embedding program want a bucket that is just there. It must choose one leader among processes, and survive a power cut.

## How a put is made atomic

| option | verdict |
|---|---|
| Numbered versions, made with `link` | No lock, but the files are no longer the objects, so `cp` to a real store fails. And a stalled writer can make a number again once it is deleted. |
| Each writer leaves a claim, and removes its rivals' claims before it tests its condition | No stopped process can block another. But a delete must then be a rename into a claim too, and rivals can revoke each other for ever. Thought through, not built. |
| `flock` around write, sync and rename | A stopped process would be caught holding it for most of each put, and one snapshot's part would hold up the head. |
| **`flock` around only the test and the rename** | Chosen. The bytes are synced first, and the directory afterwards. |

The lock was first a file of its own, which `cairn check` would have left behind. It is the directory itself.

## What a reader may see

The first sketch had readers just open the file. But a writer can be killed between its rename and its sync. A rival then reads that head and acts on it, and a
power cut takes it back. So a get, a listing and a failed condition sync the directory before they answer. The same holds for a directory that a dead process made,
which gave the rule that nothing goes into a directory until that is durable. `TestAPowerCutTakesBackNoAnswerWhereverAWriterDied` fails each sync in turn, on a model of the disk. No real power was cut.

## Versions

Inode numbers come back at once on ext4, and the kernel dates files in steps of milliseconds, so neither is a version. A header in the file would end the plain copy, and extended attributes
are lost by most tools. So a put sets the file's time itself, later than the last version's, and the ETag is that time and a hash of the bytes.
A version can repeat only if the object is deleted, the clock goes back to the same nanosecond, and the bytes are the same.

## Cost

`go test ./bucket/file -bench .`, ext4 on a busy virtual machine: a conditional put of 4 KB takes 1.8 ms, which is its two syncs. A get takes 0.2 ms, nearly all of it the sync.
