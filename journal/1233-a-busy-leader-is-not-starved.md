# A busy leader is not starved

Decision: of the time that a leader's threads wait for a core, only the share that other processes ran counts as withheld. 2027-01-10. It amends [1111](1111-a-slow-leader-hands-over.md).

That page says that an overload withholds nothing from a leader. On eight cores it does: Go's eight processors, the threads in system calls and the collector wait for each other, and for the network's two cores.
So in [the fifth run on nine machines](1120-the-whole-target-on-nine-machines.md) a leader handed over during the loading, and another 4 s after it had taken over from a paused one. Their shares were 60% and 57%, though their hosts withheld a tenth or so at most.
Each handover cost a second gap in the writes, and the successor had the same work.

| option | |
|---|---|
| No handover early in a term | A successor that really is starved should hand over at once. One did, in that run. |
| The successor must be able to have twice the leader's cores | Both cases lie right at that line. |
| **Divide the waiting between the process and the others, by the time that each ran** | Chosen. It needs no new field. Stolen time counts as before, and so does all waiting of a process that is at its own limit of cores. |

In the next run there were three handovers. In the seconds before each, the host withheld about a quarter of the leader's time or more. The successor of a killed leader stayed.
That is one run, and the unit test's figures are modelled on the traces, which do not have the time waited.
