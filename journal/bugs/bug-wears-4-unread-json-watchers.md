# wears-4: JSON watchers that do not read get others' JSON watches ended (open)

**Found by** an independent test of the fixes, with real processes. 13136ef0 does the same.

**How it shows.** A node of 1 GiB has 60 JSON watchers with `prev_kv`, at 60 addresses, that have stopped reading. Ten megabytes are deleted at one revision. In three runs of five, watchers that did read
waited 20 s, and were ended with `too many bytes in flight`. gRPC was served.

**Cause,** by reading. The gateway keeps a response's room until its JSON has been written, so the unread ones outlast the others' wait.

**Weighed.** To let a JSON watch wait without limit would turn an error into a silent stall. The fix of [paths-1](bug-paths-1-a-paused-reader-keeps-its-accounts-room.md) needs a ping, which HTTP/1 lacks. Nothing was built.

**Test.** `TestJSONWatchersThatHardlyReadGetNoOthersWatchEnded` in test/e2e is marked, and needs `-known`.
