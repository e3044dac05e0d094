*From a branch that never landed. Succeeded by [460](460-the-outage-lease.md).*

# The outage lease

Decision: while the head names voters and an outage lease, a live quorum goes on committing for that long after the last put of the head, and everything else keeps the short lease. 2027-01-05. Stands.

## The problem

Writes stopped 15 s into an outage of the bucket, although every node was healthy. Object stores do go down for hours, and etcd would not notice.

## The options

| option | why not, or why |
|---|---|
| Raise `--lease` | It works while there are voters, and some tests did it. But in bucket mode a dead leader then costs the whole lease, an idle leader puts the head every third of it, and a leader that has lost the bucket takes as long to say so. |
| No limit at all while there are voters | It is safe against every takeover. But `cairn recover` could never know that the old quorum has stopped. |
| **A second, longer lease that covers only commits by a quorum** | One predicate, and no new state or message. |

## Why it is safe

1. **Against a takeover.** From a head with voters, an epoch is closed by seals, by its leader's stopping, or by the answers of restarted nodes. None of those
   rules looks at a clock. After any of them the old leader can gather no quorum, and whatever a quorum held is in the log that the candidate chooses.
2. **Against bucket mode.** The one rule that waits for time needs a head without voters. Only this leader can put such a head in its epoch, and from before it sends that
   put, the empty set is in force. The outage lease needs a live quorum of every set in force, and the empty set has none.
3. **Reads** never depended on the lease while there were voters. In bucket mode they still use the short one.
4. **Uploads and deletes** are behind the write fence, which still ends with the short lease. After a lapse the leader reads the nodes' records and the head before it
   puts anything, as before. So it meets a lost or rolled-back head with the same checks, and halts with a longer log to save.
5. **Against `cairn recover`,** which replaces the head without the seals. The leader commits until its last known put plus the outage lease. A put in doubt may have
   landed with a shorter setting, which recovery would then read, so the shorter of the two counts. Recovery watches one unchanged head for 1.1 times the setting in that head.
   It skips the wait only if the leader, or enough voters to break every quorum, have answered from their own disks, or if the operator says that the leader is dead.
   A restarted leader's answer counts only if disks are trusted ([page 330](330-trusting-disks.md#a-second-look)).
   An empty node under a voter's name is no proof, since the real one may only be cut off. If the head is lost, the records give the setting, and only the operator's word skips the wait.

## What else had to change

- **The outage lease counts only while a quorum is live.** Otherwise a leader that had lost its followers would expire every key lease in its own log,
  and commit those entries when they came back.
- **No change of the voters is begun on a lapsed lease.** It could not land, and with both sets in force, a pause of one follower and then of the other would have held up writes.
- **One seal no longer deposes the leader** until a put has landed after it. Stepping down in an outage ends the cluster's service, to win back one follower.
- **A follower must land ten puts in a row, not three,** before the leader hands over to it, and `move-leader` is refused while no node reaches the bucket.
  A bucket that returns for five seconds would otherwise start a handover that it might not finish.

## What is left

A change of the voters whose put is in doubt cannot be abandoned. If it empties the voters, writes stop with the short lease. That takes a lost quorum in the
seconds before the first renewal fails, and a log that is fully flushed, so we left it.

## An attack on the argument

Someone who had not written this read the code against the five points above. Points 1 to 4 held. Point 5 broke for a lost head, where "every node has saved its log" was taken as
proof that no quorum was left. A test showed two ways in which recovery then went on after 1.1 s, and not after the outage lease. The records of the running nodes had been deleted with the head,
or the logs were left from an earlier loss. We removed that proof.

Three limits remain, by reading and not by experiment. A node on a copy of a voter's disk answers as that voter would. With no head, record or saved log, nothing says that there was an outage lease.
And a rollback of the head that nothing in the bucket reveals has recovery judge by the older head's voters and setting.
