# 425. A watch goes by its user's rights, and ends alone

**The problem.** Any change that touched a watch ended its whole stream. A stock Go client resumed each quiet watch from its last event, which might be compacted (F83).
python3-etcd3gw resumes nothing, and fell silent after a new password, where its watch on etcd went on (half of F91). Marked tests showed the first, and an outside run of the real client the second.

| option | why, or why not |
|---|---|
| End the stream as before, after progress notices | It keeps the reason for Go's client. It does nothing for clients that don't resume, or whose password is no longer good. |
| Let a watch outlive its right, as etcd does | It breaks promise 63. |
| Cancel only the watch that lost its right | Chosen. |

**The design.** A stream remembers its user's name and the policy's salt. Each response with events is checked against that user's present rights as it is sent, as before. A forbidden one is replaced by a cancellation,
on the path that a lost previous value already took, so no notice claims the events that were dropped. A new password changes nothing for running watches. A new watch still needs a good token.

If no watch of the stream may go on, the stream ends as before. That is how a client comes to sign in after `auth enable`, and it gives Go's client the reason.
F83's own test showed that cancelling was not enough, since `auth enable` must still end streams. So a node now sends final progress notices, as the proxy does.
[F83's page](bugs/bug-F83-a-change-of-rights-and-a-quiet-watch.md) had thought that all events must be out first. They need not be: a notice stops one revision short of the watch's first unsent event.
It goes only to a watch that would otherwise resume from a compacted revision, since a program may not expect one. That also closes the first half of F94.

**What it costs.**

- Changing a stolen password no longer cuts the thief's running watches off. Deleting the user does.
- Go's client drops the reason of a cancellation. So if the stream has other watches, the channel closes with no error, where it had `permission denied`. The next attempt has it. That is J16, with one more cause.
- python3-etcd3 overlooks a cancellation, so its stream still ends, by the workaround that it already had.

**Tests.** `rights_test.go` in internal/server/proxy, and `ending_test.go` in internal/watch. `TestAStockClientsQuietWatchOutlivesAChangeOfRightsAtANodeToo` and
`TestNpmsQuietWatchOutlivesTheRefusalOfAnotherAtANodeToo` were marked, and pass.
