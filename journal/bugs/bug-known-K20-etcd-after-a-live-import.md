# K20: etcd after a live import

**Found by** a review of the manual, as [known-N8](bug-known-N8-users-left-behind.md), which has two earlier attempts. It is issue 20, and **it stays open**: etcd answers until the operator stops it.

**What is mended.** A change to etcd's users after the switch was lost in silence, in two ways.

- Nothing looked once the switch had exited. Now the run of the manual's first step, which is still there, stays until no member of etcd answers. It looks each second, says that etcd must be stopped, and fails on any change. The run that switches exits as before, since scripts stop etcd only then. A change in the last second is still missed, and so is any if no such run was left going.
- A later check compared etcd's users with the cluster's *present* ones, and so missed a change once the cluster had had as many. The fence's id now has twelve bits of the users' revision at the switch. That needs no new stored format, and outlasts the cluster's history. A fence of v0.5.0 is still heeded, and checked in the old way. v0.5.0's command takes a new fence for real corruption, and stops.

**What was weighed, and not built.**

| option | why not |
|---|---|
| The run that switches stays until etcd has stopped | A script that follows the manual would wait for it, while neither store takes its clients' writes. |
| It takes etcd's quorum, by default | That would end renewals, linearizable reads and changes to users. But it removes the members one at a time, and a member without a leader cancels the watches that require one, as Kubernetes' do. Its API servers would lose their reads and watches while the operator is still moving the address, which the live import exists to avoid. It also takes a user's etcd apart for good. |
| The same, or a command that stops etcd, behind a flag | It mends no default, and a script can already stop etcd on its next line. |

**Cost.** Two calls a second to etcd until it is stopped. A script that waits for the first run must stop etcd before that.

**Tests.** `TestAChangeOfUsersThatIsLeftBehindIsReportedThoughTheClustersOwnHaveChanged` replaces `TestASwitchReportsAChangeOfUsersThatItLeftBehind`, and checks its claim too. `TestAMoveUnderLoadKeepsEveryRevisionThroughKills` now expects the first run to end only after etcd. `TestEtcdTakesNoChangeOfUsersOnceTheSwitchHasExited` is still marked.
