# wears-4: JSON watchers that do not read get others' JSON watches ended (open)

**Found by** an independent test of the fixes, with real processes. 13136ef0 does the same.

**How it shows.** A node of 1 GiB has 60 JSON watchers with `prev_kv`, at 60 addresses, that have stopped reading. Ten megabytes are deleted at one revision. In three runs of five, watchers that did read
waited 20 s, and were ended with `too many bytes in flight`. gRPC was served.

**Cause,** by reading. The gateway keeps a response's room until its JSON has been written, so the unread ones outlast the others' wait.

**Not tried.** No test shows it yet.
