*A restart in an outage has since been built: see [790](790-guests.md).*

# Trusting disks, and a restart in an outage

Decision: with `--trust-disks`, off by default, a restarted node's answer counts as its dead voter's seal. A restart without the bucket is not built. 2027-01-08. Stands.

## The problem

Rule (c) waits for an answer under every voter's name, so that one disk that was rolled back loses nothing. If three nodes crash and two return, etcd serves and Cairn waits for an operator.

## Why no seal need be on the disk

A process whose disk remembers a voter has that voter's directory, so the voter is dead. That seals every epoch and every turn for good. If the disk is sound it has all that the voter acknowledged.
The new process may follow the old leader again, but gets a vote only by a put, and the bid is conditional on the head before that. **This rests on a restarted process never inheriting a vote.** It counts only for a bid, never for an heir.

| option | for | against |
|---|---|---|
| A setting in the head, as on the branch that never landed | One wrong flag changes nothing | A field, and agreement on it |
| **Each node's flag speaks for its own disk** | One bit in the answer to a seal. Disks of different kinds can be mixed. | One node's flag is enough to run the risk on that node |
| Trust by default | As etcd does | It weakens promise 1 |

A process that starts gives a silent leader 3 s to be heard. With the flag that is 1 s, or it would be most of the wait. The earlier branch saw a live leader's first message after up to 0.67 s, so we went no lower.

## Checks

The model of succession counts every disk but an old one, and catches the mistake of counting that too. The simulation catches two planted mistakes: trusting an empty disk, and trusting every disk.

Of the first 3,000 seeds one failed, on the simulation's own error that [700](700-the-line-of-succession.md) describes: a *bid* that has lost to a claim is also made again with the same counter and epoch.
The protocol told its own puts apart in the same way. With a head put back, it could have dated a lease from the later of two such puts. Both now compare `skipped` too, which is 0 without `--succession`.

Then 4,000 seeds passed. From the crash to the next confirmed write took 2.3 s in the simulation, and 3.9 s in one run of real processes on a busy machine. etcd takes about one.
The rest is the start's reads of the bucket, the second's wait, the bid, and an opening entry that only the bucket can confirm.

## A restart in an outage

The earlier branch had each node write a snapshot of its state to its disk once an outage began, with the head, its peers' keys and its own private key. A restarted node then served as a learner, and could not vote.
We have not ported that. It puts a private key on the disk, changes how every node starts, and adds no voter. A node that restarts still waits for the bucket.
