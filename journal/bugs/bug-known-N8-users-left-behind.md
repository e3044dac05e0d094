# known-N8: a change to etcd's users could be left behind in silence

**Found by** a review of the manual's limits against the promises. etcd takes changes to users behind the fence. One that came after the last look was not copied, and the switch exited with 0.

**Cause.** Nothing looked at etcd again once the cluster had switched.

**Fix.** The run that switches then checks that etcd still refuses writes, is at the same revision, and has no newer users. Otherwise it fails, and says that the cluster takes writes. Any later run makes the same check.
That run cannot see a change if the cluster's own users have had as many since.

**Still open.** After the command has exited, etcd takes changes to users, and answers reads and renewals, until it is stopped. That is not shown to be beyond a fix: taking away etcd's quorum is left to try.

| to stop etcd for good | |
|---|---|
| Another alarm | None covers users, reads or renewals. |
| Delete its users, or enable authentication | The command needs root to check anything later, and root can undo it. It does nothing for clients with root's certificate. |
| Take away its quorum, by changing its members | Weighed and not tried. It cannot be taken back, a later run could check nothing, and serializable reads go on. |
| Stay until etcd has stopped | Scripts stop etcd only once the command has exited. |

**Cost.** Three calls to etcd before the command exits.

**Tests.** `TestASwitchReportsAChangeOfUsersThatItLeftBehind`. `TestEtcdTakesNoChangeOfUsersOnceTheSwitchHasExited` is expected to fail.

**Taking the quorum was tried since,** with [a script](bug-known-N8-taking-the-quorum.sh) and three members of etcd 3.7. Behind the fence it removes two members, and adds one that does not exist.

| etcd answers | behind the fence | without a quorum |
|---|---|---|
| a change to users, a linearizable read, a renewal | yes | no |
| a serializable read, with old data | yes | yes |
| a new watch, which then stays silent | yes | yes |
| the list of alarms, which every run of the command needs | yes | no |

It was not built into the command. It leaves old data and silent watches, so etcd must be stopped at once all the same. The last look at the users needs the quorum, so a change that comes between that look and the cut is still left behind in silence.
A run that is interrupted after the cut could never be finished, since the next could not tell this etcd from one that is merely down. And it takes a user's etcd apart for good.

So this stays an open bug, with no proof. Only stopping etcd's processes ends it, and etcd's API has no call that stops the last one.

## Second reading

**It is an open bug, as the page says, and the attempt was real. But the last sentence is wrong: etcd's API can stop every one of its members.**
[A second script](bug-known-N8-a-member-that-stands-in.sh) adds a fourth member behind the fence, which the command could run in its own process, and removes the other three. With etcd 3.7 each of them exited, and the one that was started again exited again.
The fourth then still listed a user that had been added behind the fence. So the last look at the users could come after the last moment at which a client can change them, and no old reads or silent watches would be left.

It is not built into the command. That would have to reach etcd's peer ports, be reachable from them, have a peer's certificate and room for the whole database, and match the cluster's version.
If it died after the last removal, the user would have no etcd left, though the switch is still to be checked. Stopping etcd by hand has none of those risks. The bug must not be listed as one that no program could notice.
