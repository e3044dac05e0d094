*From a branch that never landed. Ported as [405](405-settings-belong-to-the-cluster.md), but for the peer CA.*

# Settings in the head, and a peer CA by rolling restarts

Decision: the head has the cluster's settings, the leader changes one as part of a change of voters once all live nodes ask for it, and a peer CA is turned on by two rolling restarts. 2027-01-05. Stands.

## The problem

`--replicas` took effect only when a node took over a released head without voters, so changing it meant stopping every node. In our fault test such a stop and
start costs over 7 s of writes. `--outage-lease` and `--trust-disks` were about to need the same thing: one value on which every node acts, whatever its own flags say.

A peer CA had a like problem. The three files had to be given together, so the first node to be restarted with them rejected all the others. A rolling restart
then split the cluster in two.

## Who changes a setting

| option | for | against |
|---|---|---|
| The leader, once all live nodes ask for the value (chosen) | A rolling restart is all that an operator does, so a StatefulSet can do it. One node with a wrong flag changes nothing while others run. | A setting has two values for a while, which status has to show. |
| A command that puts the head | It needs no restart. | The flags would then lie, or have to go. The command would race the leader's puts, or need a new call and a permission for it. |
| Each new leader sets its own | No agreement to build. | The value would flap during a rollout, and one wrong flag would weaken the cluster at the next failover. |
| Every node that has a record must agree | The strictest. | A dead machine would block the change until someone deleted its record. |

"All live nodes" alone was our first rule, and it is too weak. A leader with `--replicas 1` whose two followers are paused is all the live nodes, and would make itself the only
voter just when it is least to be trusted. So the nodes that agree must also be most of the nodes that have not left cleanly. A cluster
that has lost most of its nodes for good can still be stopped cleanly, and the first leader after that takes the values on which the nodes that it hears agree.

The leader learns what a process asks for from that process's record, which the transport has already read to authenticate it. So the mechanism adds no message and no
request to the bucket. Reading the records again whenever a peer had restarted would have cost a listing each time, and a field in every acknowledgement would have said the same thing thousands of times a second.

## Why a change of the quorum is safe

A takeover from a head with voters `V` and quorum `w` hears `n - w + 1` of `V`. It is right if every confirmed write is in the bucket or with `w` of `V`, and if the old
leader can confirm nothing more without `w` of `V`. Both must hold for every head that the bucket may have.

A change of voters already keeps this for two sets, and its argument never uses that their quorums are equal. So a voter set now carries its settings:

1. From the start of a change, at index `L`, a write or a read needs `w` of `V` and also `w'` of `V'`. That covers both heads for all that follows `L`.
2. The put waits until `w'` of `V'`, or the bucket, hold `L`. That covers the new head for all up to `L`.
3. One put names `V'` and the new settings, so no head has one without the other. Until it is known to have landed, the change is neither finished nor abandoned.

A takeover keeps both the voters and the settings. The exception is a released head without voters: its holder serves no more, the bucket has every confirmed write, and the
new leader starts in bucket mode, where the quorum is not used.

Agreement plays no part in this argument. A leader that changed settings at random would lose no write, within the assumptions of whichever settings were in force.
Those assumptions do change: with fewer replicas, fewer nodes may fail at once.

## The checks

One seed in five rolls other settings out and back while the faults run, by restarts that wait for nothing. Those seeds lose disks only if the other settings allow at least as many to be lost.
Four mutants are caught by scenarios: new voters counted by the old quorum, old voters counted by the new one, and a leader or a minority that speaks for the cluster.

## The peer CA

| option | for | against |
|---|---|---|
| Allow a certificate without a CA, and restart twice (chosen) | No state and no new flag. A node with a CA never makes an exception. Turning it off is the same in reverse, and a file with two CAs already served to replace one. | Two rolling restarts. |
| A setting in the head, enforced once all nodes have a certificate | One restart. | The CA is there to keep out someone who can write to the bucket, and that someone could put a head that turns it off. |
| A node with a CA lets in, for a while, the peers whose records have no certificate | One restart. | The same someone writes the records, so this is the window that must not exist. |

Throughout, a peer must hold the key that it published in the bucket. The runs had two intruders without such a key, one of them with a certificate from the CA, dialling every node.

## A review

The second rule for agreement asked for a quorum of the settings in force, and that was too weak as well. Two scenarios broke it:

- With six nodes, a rollout of `--replicas 1` had reached one zone when that zone was cut off. Its two nodes were a quorum, so the leader made itself the only voter.
  The other four could then never take over, and every new write rested on one disk.
- With `--replicas 0` a quorum is one node. A leader with a wrong flag changed the setting as soon as its follower paused.

The rule now asks for a majority of the known nodes. The price is that dead machines count, once they are half of those.

A takeover in the middle of a change held. It counts seals by the `r` of the very head that its put replaces, so one that counted by an older head loses its put.
We killed and wiped the leader while a put from 3 replicas to 5, from 5 to 3 and from 0 to 5 was in doubt, both landed and not, and from 3 to 0 not landed, with ten seeds each.
While a put is in doubt, status may show either value, so promise 1 now speaks of the smaller.

One weakness stays. After a clean stop, the first node sets its own values, and the rest cannot outvote it: a wrong `--replicas 1` on one node of three
stayed in force. That cannot be told from a cluster that was shrunk on purpose, so the guide warns of it.

We found no way in for a peer without the CA's certificate. But the intruders of the fault test have no published key, so they would be kept out with no CA at all.
A new test starts real nodes that differ only in the certificate. It also requires `/readyz` at both ends to name the flags, where it used to blame the network.
