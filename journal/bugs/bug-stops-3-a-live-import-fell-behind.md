# stops-3: A live import fell ever further behind while users changed

**Found by** an independent test of [the fix of errands-8](bug-errands-8-a-revoked-user-during-an-import.md), with real processes.

**How it showed.** With a new role every 2 s and snapshots of 5 s, the lag grew to 38 s in 40 s. And one frozen follower of etcd stalled the import for 10 s, twice.

**Cause.** Each batch of 2,048 changes waited for its own look at the users, and so for a snapshot. That look went to the members in turn, and waited 10 s for each.

**Fix.** One look covers all that was queued before it. It goes on to the next member after 250 ms, and doubles that each time.

**Tests.** `TestOneLookAtTheUsersCoversAllThatWasQueuedAndNothingLater` and `TestAFrozenMemberFailsNoBatch` in internal/tool/follow.
