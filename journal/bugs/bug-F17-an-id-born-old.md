# F17. A fresh request id could be born ten minutes old

**Found** by a tester of the clients and connectors. A restarted program repeated its stored write under `WithID`, and then took a new id. Eighty seconds later `Resolve` of that one said "too old to know".

**The cause.** An id carries a recent revision, and is remembered for ten minutes from that revision. Package `client` and the proxy took it from the last response of any kind,
and a repeat's header is that of its first response.

**The fix.** No revision is taken from a call that came with an id. Any other is dated from when its call began, which covers the repeats that are made within it.
`TestAnIDThatIsTakenAfterARepeatIsNoOlderForThat` in ./client failed before.

**Its cost.** One more `Status` before the next write, if nothing else has been answered for ten seconds.

**Run again** by a tester of the fix, on real nodes. An id that was taken just after a repeat of nearly ten minutes' age could be resolved 80 s later.
