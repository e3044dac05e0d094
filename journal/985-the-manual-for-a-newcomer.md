# 985. The manual, for an engineer who is new to Cairn

## Second reading

This compares docs/known-issues.md, as it was sorted by what it takes to meet each bug, with the page of v0.4.0.

Twenty-five tests that the old page named are on neither the new page nor the compatibility page. Twenty-three still exist and are no longer marked. The other two were seeds, which stories have replaced.
The reader read the endings of 16 of those bugs' pages, and did not run their tests. These were dropped or made milder, and are mended:

| bug | what was missing |
|---|---|
| F91 | On Cairn alone, python3-etcd3gw also falls silent after a lost right or a new password. The whole entry had moved to the faults that show on etcd too. |
| N22 | Without a saved log, a recovery still asks for the retired key or `--accept-loss`. |
| N17 | Killed nodes still save nothing while none has a current checkpoint. Only the page on damage said so. |
| N27 | No list of 40 GB has finished under writes once it has lost its place. |
| X6 | A garbage collection sets it off too, it can last for more than a minute, and stock clients go on meanwhile. |
| J16 | The second watch is told of damage only within a minute. |
| a large lease | One that was filled before v0.4.0 can take a small node past its memory too. |

The verdicts on the clients' faults are on their own pages: clients-E10, callers-4, callers-8, known-F91, known-F92 and known-F100.
