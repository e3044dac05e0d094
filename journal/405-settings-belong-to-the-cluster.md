# Settings belong to the cluster

Decision: `--replicas`, `--retention`, `--restore-period` and `--delete-grace` live in the head, and change only when all nodes ask for the same value. The quorum changes only in a head without voters. 2027-01-08. Stands.

## The problem

Housekeeping went by the flags of whichever node led. An outside check ran one node with `--retention 0` and one with `5s`, and restarted the first. Twenty seconds later revision 2 could be neither read nor restored,
and no log line or status mentioned retention. A forgotten flag does the same after two hours. The restore failed as well because `--restore-period`, unless given, shrank to `--retention`. And `--replicas` changed only by
stopping all nodes, after which the first to start had its way.

We went through every flag of `cairn serve`. `--lease` is already in the head, for each holder, and a successor waits by that figure. `--flush-interval` and `--backlog-bytes` decide how long a confirmed write is on a quorum's disks alone, and
`--snapshot-bytes` how long a restore takes, but no value of theirs breaks a promise. The quota and the limits refuse requests, and drop nothing. So four remain.

## Who may change a setting

| option | verdict |
|---|---|
| A node that differs refuses to start | No rolling restart could then change anything. |
| A command that puts the head | The flags would lie or have to go, and programs that set them would break. |
| All live nodes, if they are most of those that have not left cleanly (an earlier branch that never landed) | A node is all of those once the others have stopped cleanly, or when it starts first. That branch knew this and only warned. |
| Every node that ever had a record | A replaced machine blocks the change for good. |
| All nodes; or, after ten minutes, all that are present, if they are a quorum and at least two (chosen) | One node never decides. A cluster with old names waits ten minutes. |

"All" is a count: the larger of the records' number and `keep.nodes`, the most that the head has seen run at once. A list of names would grow with each replacement.
Two of six nodes that are cut off for ten minutes, keep the lease, and share a wrong flag do change a setting. That takes two wrong flags, and we accept it.

A follower's settings ride in one Ack every half second. The earlier branch took them from the records, but a leader does not read those again when a peer restarts. The records carry them too, for `cairn status`.

## A head without settings

It keeps everything until the rule above is met, and then takes the longest periods asked for. To wait for unanimity there would let a cluster whose flags had always differed grow without end.
A new cluster's first node is all of it, so its flags hold at once. That was our first design's hole: the first node's forgotten flag would have bound the two that followed. Hence `seconded`: until two nodes have agreed, any node lengthens the periods.
We do not allow that afterwards, since one forgotten flag would then multiply the bucket's size and the index's memory. A wrong `--replicas` on the first node stays until it is mended. It is shown, and fewer than two voters means confirming through the bucket.

## Changing the quorum

| option | for | against |
|---|---|---|
| Each set of voters carries its own quorum (the earlier branch) | Writes never wait for the bucket. | Every count of a quorum must pick the right one: commits, reads, announcements, witnesses and giving way, about twenty places. |
| Change it only in the put that empties the voters (chosen) | No count changes. Emptying the voters and filling them again are old, tested steps, and a head without voters uses no quorum. | For about two puts writes take the bucket's latency, and a leader's death costs a lease. |

## The checks

`test/model/replicas` visits every state of five nodes, any number of changes among 1 to 5 replicas, a put in doubt and one write. It catches three planted mistakes, among them a quorum that changes under its voters.
It leaves out takeovers' own steps and a head that is put back, which the simulation has. There one seed in five rolls other settings out and back amid its faults, five stories cover the rules, and four planted mistakes are caught.

At first a change of `keep` had a put of its own. It now waits for the next, a second away under writes. That extra put moved the dice, and three old stories failed on one of their ten seeds each:
`TestAKilledLeaderIsReplacedInOnePut` (402 ms against 400), `TestASlowBucketDelaysNoWrite` (7.25 s against 7) and `TestALeaderThatWasCutOffAMomentAgoConfirmsNothingOnAHeadThatIsPutBack` ("two histories").
They fail in the same ways without any of this work, on seeds 17, 11 and 23. So dropping the put hides them again and mends nothing.

`TestReplicasChangeAfterACleanStopAndNotBefore` required that a rolling restart changes nothing. It is now `TestReplicasChangeOnceEveryNodeHasBeenRestartedAndNotBefore`, which keeps the clean stop as its last two rounds.
