# H1: A stranger renewed leases through a node that had not heard of users

**How it showed.** Authentication was on at the leader. A follower whose copy was from before that renewed any key lease for a caller with no credentials.

**Cause.** A node checks renewals itself, and sends them together in its own name. One that knew of no users had nothing to check, and did not ask whether it was behind.
With [J3](bug-J3-renewals-during-a-restore.md) that could last for a whole restore.

**Fix.** Such a node sends them in nobody's name. If the leader refuses that, the node catches up and checks each caller.

**Test.** `TestANodeThatHasNotHeardOfUsersRenewsNoLeaseForAStranger` in internal/server/etcdapi, which failed before. Two tries with real processes did not get a follower into that state.

**Cost.** Until it has heard of the users, such a node renews for nobody: it cannot tell whose a token is. Its callers get a timeout.
