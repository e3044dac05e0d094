# v0.1.0: the first whole system

The tag `v0.1.0` is commit `1084cf27639e3d7018861eddf21e814038506e6a`. Later versions are measured against it.

It is the first commit at which real processes passed these stories with the stock client: a leader killed under load
and returning with an empty disk; three nodes killed down to one and growing back; and a clean stop with every data
directory deleted. Nothing had been tuned.

## Its figures at full size

600,000 keys (4.06 GB), 3,000 writes a second for a minute, 50,000 watchers on 3,000 connections, three nodes and the
emulator with its defaults on one 32-core machine, every answer checked:

    go run ./bench compare --systems cairn --rows steady,kill --duration 60s

This run was made a few commits before the tag, on a machine that was busy with other work (load average about 25).

| | |
|---|---|
| write due to last watcher: p50, p99, p99.9, max | 2.19, 15.7, 33.6, 55.1 ms |
| confirm p50, p99 | 1.92, 13.9 ms |
| linearizable read p50, p99 | 0.99, 5.53 ms |
| p99 for writes due in the 10 s after the leader's kill | 771 ms (longest gap 835 ms) |
| CPU of the three nodes | 4.9 cores |
| memory of a node | 6.55 GB |
| loading the 4 GB | 17 s |

On a quiet machine, for 20 s, the steady p99 was 12.6 ms, against 2.9 ms for a server that only relays and 0.58 ms for
one synced, replicated append.
