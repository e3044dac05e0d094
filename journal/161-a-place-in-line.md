A leader remembers when a write that it handed back first came, and serves a full backlog's line by that age. 2027-01-05. Superseded by [186](186-no-older-builds.md).

# A place in line

While the backlog is full, a write that has waited 750 ms goes back to its sender. It used to come again at the end of the leader's line, so each
round was a matter of luck, and [one seed](132-what-the-limits-found.md) passed a write over for a minute.

| where the age comes from | |
|---|---|
| The revision in the request's id | It costs nothing, but a client chooses it, and could always be first. Not built. |
| A new field in the request | It changes the wire, and older followers would always be last. Not built. |
| The leader remembers the id for three seconds | Built. A failover forgets the ages, and the senders' own order then decides. |

The line is sorted once a heartbeat, and only while the backlog is full, so nothing is added to an ordinary write but a look into an empty map.

Seed 438470 passes, but any change reshuffles the seeds, so that proves little. In the story, ten patient writes compete with 500 a second that give
up after two. All ten must be applied in eight seconds, and they are not if the leader forgets:

    go test ./test/sim -v -run 'HandedBack|TestEachMistakeIsCaught/a_leader_forgets'

## A planted mistake that was no longer caught

The sender also sorts its own line by age. With the leader's memory, `TestWhileTheBacklogStaysFull` passed without that sort, so its planted
mistake survived. That story is unchanged, and the mistake has a new one: an outage outlasts the leader's memory, and the writes must
still stand in the order of their age.

Two attempts at that story were wrong. With a window of 8 KiB the ten patient writes were not all applied in time, with the sort or without.
And the oldest write need not be applied first, because a crowded line is served from both ends, and other nodes' writes may be older.
