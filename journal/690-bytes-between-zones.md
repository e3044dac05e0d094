# Half the bytes between zones

Decision: between named zones a stream quotes a forwarded value back, and uses zstd while it has the time. 2027-01-08. Stands, and amends [07](07-bytes-between-nodes.md).

## The problem

Traffic between zones is 95% of the bill, and the goal was a third less for each write. With clients spread over three nodes a value crosses 2⅔ times: to the leader for two writes in three, and to both followers.
It must cross twice. So sending no value back, which [251](251-differences.md) proposed, can save a quarter and no more. The rest had to come from compression.

## The count

TCP's payload between zones, in bytes for each write, on three busy cores. [performance.md](1221-figures-since-v0.4.0.md#traffic-between-zones) has the commands. Where there are two runs, both are given.

| | the fleet, 1+1+1 | 2+2+1 | 3 voters, 3 learners | heartbeats, 1+1+1 | 2+2+1 | 3 and 3 |
|---|---|---|---|---|---|---|
| v0.2.0 | 5,999, 6,014 | 10,936, 8,102 | 10,519, 10,179 | 908, 831 | 1,427, 1,050 | 1,433, 1,389 |
| [inlets](691-inlets.md) alone | | 6,023 | 7,418 | | 1,089 | 939 |
| zstd alone | 3,871 | | | 689 | | |
| all, with quotes | 2,993, 2,944 | 4,210, 4,055 | 4,350, 3,510 | 523, 525 | 527, 642 | 554, 599 |

Quotes take 23% off what zstd leaves. With 2+2+1 the old figure depends on whether the leader is alone in its zone.
Heartbeats sent flat out gain least, since s2 does well on large batches: 442 and 448 against 668 and 664.

**The meter was wrong at first.** Finding each socket's process took up to two seconds, inside the timed window. One series showed 2,192 where the truth was 2,990. It gave itself away because inlets seemed to lower the sum of *all* peers' bytes.

## Quotes

Page 251 gave up differences because a follower that lacks a base holds up all behind it. So here a miss cannot arise: a forwarder keeps a request's frame until the leader releases it, on the same stream as the quotes.

| option | why not |
|---|---|
| The protocol leaves the value out, and the replica puts it back from its call. | That is work in the step, at both ends. And a cancelled call has let go of its value. |
| Find the value by its request's id, or its checksum. | A client chooses both, and could make two nodes differ. The id is now only a hint, and the leader compares the bytes. |
| A ring of recent requests, and a miss breaks the stream. | A broken stream counts as a lost leader. |

The price is that each zone's stream differs, so the leader compresses for each, and a follower again for its log.

## Which codec

The values alone, in a loop with warm caches: bytes and µs for each, in batches of 1, 8 and 64.

| | the fleet: 4,130 bytes | heartbeats: 350 |
|---|---|---|
| s2 | 2,024, 1,861, 1,802; 5, 6, 4 | 300, 202, 166; 0.5 |
| s2, then Huffman | 1,613, 1,486, 1,466; 17, 13, 6 | 259, 173, 138; 7, 1.8, 1.0 |
| a zstd stream, window of 32 KiB | 1,263, 1,301, 1,310; 25, 21, 14 | 141, 129, 124; 5, 2.6, 2.1 |
| the same with 256 KiB | 1,289, 1,328, 1,338; 19, 19, 13 | 143, 131, 126; 6, 3.3, 2.5 |

We took zstd with 64 KiB. Real objects have more in common than ours ([250](250-compressing-a-value-once.md)), which only a stream finds. Encrypted values gain only the quarter.

## What it costs

Three alternating runs on a machine of 32 cores that ran nothing else, with `--zones x,x,x` and `--zones x,y,z`. Its host withheld processors in the first two. That build had the larger window, the faulty meter, and compressed up to 16 KiB inside the step.

| | one zone | three |
|---|---|---|
| the fleet at 0.3 of its size and 6,000 a second: cores | 5.1, 5.6, 5.3 | 6.4, 5.9, 6.0 |
| p50 to the last watcher, ms | 6.2, 3.7, 3.4 | 5.7, 4.3, 4.2 |
| p99 | 15.1, 17.1, 6.7 | 12.6, 8.9, 8.4 |
| loading, s | 6.1, 5.2, 4.4 | 7.0, 5.2, 5.2 |
| MB/s between nodes | 34.3, 34.9, 35.3 | 17.3, 17.6, 17.6 |
| most heartbeats a second, thousands | 125, 133, 154 | 123, 147, 145 |
| µs of CPU for each | 98, 104, 97 | 113, 107, 110 |

We had reckoned 35 µs for each of the fleet's writes, and it is 100. In a node zstd's tables are cold, and a profile showed a quarter of the loop's speed.
So 0.7 of a core saves $900 a month at that rate, which pays where bytes are billed and nowhere else. At first voters without a zone were taken to be apart. After this run only named zones are.
Batches of over 2 KiB now leave the step, to be compressed side by side. That was not timed again.

A stream gives all this half of its time at most, and sends the rest as before. That is why loading is a sixth slower at worst, where page 07's zstd made it take 60% longer.
