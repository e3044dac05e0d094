# doors-4: An embedded node that was closed stayed locked

**Who found it.** An independent test of the clients and of package `embed`.

**How it showed.** `Start` after `Close` failed with "in use by another process", in a program that starts child processes.

**Cause.** The directory's locks were released by closing their descriptors. A lock lasts until every copy is closed, and a child has copies from its fork until its exec.

**Fix.** They are unlocked before they are closed. It costs two system calls.

**Test.** `TestADirectoryIsUnlockedThoughACopyOfItsLockIsStillOpen` in internal/storage/wal.
