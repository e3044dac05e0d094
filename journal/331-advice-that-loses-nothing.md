*From a branch that never landed. Not ported as it stands. [L10](bugs/bug-L10-a-wrong-address-or-name.md) has today's advice on a wrong address or name.*

# Advice that loses nothing

Decision: A node advises `cairn recover` only when every voter's node has answered and too few have their logs, and it names a wrong `--peer-advertise` or a duplicate `--name`. 2027-01-05. Stands.

## What the nodes said

We wrote the tests first, and ran them against the old build with real processes.

| case | what was said |
|---|---|
| A voter is missing after a crash of all | Start it with its disk, or recover. An empty node under its name would have done, and was not mentioned. |
| A new node with a wrong `--peer-advertise`, beside a healthy cluster | Start the voters, or recover. |
| All restart with intact disks, one with a wrong `--peer-advertise` | "Too many disks were lost", and recover. No disk was lost. |
| Two processes with one name | Nothing about the name. They displaced each other every 0.7 s, and the voters changed each time. |

The third came from guessing: if no voter was silent, the code concluded that the disks were at fault. A node's `LeaderStatus` now says whether its disk remembers
its voter, and the advice is worked out by the function that decides a takeover. A silent node may be healthy, so while any voter is silent the advice points to the guide and not to the command.

## A wrong address

The transport knows when only one of the two streams with a peer is open, and which. After 2 s of that, both ends say whose flag to check. If no stream opens at all, nobody can tell
a wrong address from a dead node, so the advice for silent voters lists their addresses and the flag as well. We did not have a node dial its own address: that fails behind some kinds of NAT
although the address is right, and succeeds if every node advertises loopback.

## A duplicate name

We had expected the existing warning to fire, which a node logs on finding another's record under its name. It never did. The process that was displaced lost its leader, and its check of the bucket put
its own record before it read the records. Now it reads them as soon as a peer rejects its key. If the two are alone, the second sees that a holder with its own name keeps renewing the lease.

The two still displace each other until one is stopped. Refusing to start while the name's last process answers would spare the cluster that, but would miss two that start together,
and so would be a second mechanism. It was not built.

## The wait in `cairn recover`

The command waited 8 s for answers even if there was no node to ask, or every address refused connections. A node listens from the moment that its process starts, so a refusal
means that there is no process. The command now stops waiting, after at least a second, once each node has answered or is still refusing. A silent address gets the whole 8 s.
The wait for the lease, on which safety rests, is unchanged. The only node that can be missed is one that is started during those 8 s, and the plan says that it did not answer.
