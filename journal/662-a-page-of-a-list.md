# 662. A page of a list is loaded on several cores, into memory that is used again

## The problem

A client that pages waits for each page before it asks for the next, so all that a node does before its first byte adds to the list. One core read, decompressed and checked
500 values into fresh memory, and the encoding took as much fresh memory again.

## What was done

Up to four more cores help to load, for all callers together. The values and the encoding come from pools, and the values' memory goes back as soon as the message is encoded.
Only `Range` and `RangeStream` borrow it, since a lock or a transaction may use a value later. The two changes were not timed apart.

Sending values as they are loaded would hide the rest. But a value that is then found compacted would tear the message, where today the read is made again. Not built.

The floor is the same client, with the same checks and under the same load, against a gRPC server that has every page encoded in memory.
One run each, on 32 cores that ran nothing else:

| | before | after | floor; etcd |
|---|---|---|---|
| 4 GB, 500 keys to a page | 18.0 s | 12.8 s | 9.0 s |
| a write's p99 meanwhile, and in the calm | 5.7 and 5.1 ms | 7.9 and 6.7 ms | |
| 40 MB in pages, alone | 88 ms | 88 ms | 129 and 159 ms |
| 40 MB by `RangeStream`, alone | 65 ms | 56 ms | 60 and 73 ms |

An earlier run had that stream at 0.32 of etcd's speed, which the old build did not repeat here. On four shared cores a list of 0.8 GB gained nothing (3.3 and 3.4 s, floor 1.8),
and eight callers went from 14 lists of 40 MB a second to 40.

## A list that outlasts its view

A view was dropped once the writes since had displaced twice `--recent-bytes` by our count: about a million writes, or 94 s at four times the fleet. The list then
fetched every changed key from the bucket. But a view keeps alive no more than its own keys. It now stays while it is paged through, if those fit the same budget: about 3,500,000 of the fleet's keys.

**Still open:** at ten times the fleet they do not fit, the view lasts about 40 s, and the list needs about two minutes. `--recent-bytes 1GiB` should avoid that. These are estimates.
Charging an update less made `TestReplacedValuesAreFreed` fail, and was taken back.

## The other slow calls

| call | finding |
|---|---|
| `lock-unlock`, 0.80 to 0.95 alone | A lock reads linearizably before and after its write. Dropping the second read would give about 0.9 by our estimate, and would tell more callers of a lock whose lease had just ended. Left. |
| `member-list` through a proxy, 0.35 | The caller asks for a linearizable list, and etcd's proxy asks no node. Left. |
| `get` and `put-to-watcher` over JSON, 0.32 and 0.69 in one round | 1.68 and 1.36 in three rounds on a busy machine. Probably noise. |
