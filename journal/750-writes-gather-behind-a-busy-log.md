# Writes gather behind a busy log

Decision: while a node syncs sixteen entries or more, a new write starts no step within 0.5 ms of the last. 2027-01-08. Stands.

## The problem

At 15,000 of the fleet's writes a second, most still get a step and packets of their own, and then wait for a sync that thirty share.
Holding their messages for 0.5 ms saved 5% of the CPU, and cost no latency that showed ([751](751-what-half-the-cpu-would-take.md#at-15000-a-second)). At 3,000 a second, holding does cost latency.

## Options

| option | why not |
|---|---|
| Hold the messages, as the prototype did | The steps remain, and the node has to tell which of the protocol's messages may wait. |
| Step once in 0.5 ms | Acknowledgements and commits wait too, which adds 1.7 ms. |
| **Leave new writes in the inbox** | |

The inbox keeps its order, and the replica sees only that some inputs came together, as they always could. Reads and renewals never wait.
The size of the log's write is the measure of load: it is about five entries at 3,000 a second.
