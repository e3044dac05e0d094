# Ten times the fleet, in three zones

Decision: a leader with more learners than it could feed keeps its inlets, and clients leave the voters alone. 2027-01-08. Stands, and the target is still missed.

## The question

Do 6,000,000 keys, 30,000 writes a second and 500,000 watchers hold, with a p99 under 25 ms, when nodes share no cores, disks or links, and zones are 1 to 2 ms apart?
And do they hold through a killed leader, a silent one and a lost zone?

One machine can't say. Four times the fleet takes half of its 32 cores and most of its disk, and ten times would need 1.3 GB a second of events and over 150 GB of disk.

The fewest machines follow from [the last try](275-ten-times-through-proxies.md). Their links carried 150 to 490 MB a second, so the events need twelve nodes, or eight once a zone is lost.
Three voters make fifteen. Each of ten generators plays one fleet through a proxy of its own, and the bucket's 85 GB need the disks of four emulators.

## The first sitting

It was a ramp with all the watchers and 480,000 keys, and the machines were given back after four minutes. The leader sent each of the fourteen others 1.7 to 2.6 GB, so inlets were hardly used.
A stall of 100 ms bypasses one. The leader's link then fills, at 409 MB/s, everyone lags, and nobody is fit to be an inlet again. The leader also had its share of the watchers.

So a crowded leader now keeps an inlet in each zone, and clients use only the learners where there are six or more.
The first changes only routes, so it has stories and planted mistakes but no model. The second sitting had both, on other machines, with proxies that preferred no zone and memory that had been touched. We did not time them apart.

| offered a second | before: median; p99, ms | after |
|---|---|---|
| 10,000 | 48; 158 | 35; 126 |
| 20,000 | 104; 345 | 65; 458 |
| 30,000 | 9,637; 34,626, with 9,900 confirmed | 76; 495, with 29,700 confirmed |

These are the first generator's. The leader then sent 237 MB/s, the voters 210, its own zone's inlet 271, and the other learners 115.

## The network's share

Ten relays took the same load. With a connection for each 17 watchers, their p99s were 24 to 244 ms, and 7.3 s for one. Minutes later they were 0.8 to 9.3 s, with thousands of packets a second sent again.
On the second machines, with twelve connections each, they were 0.7 to 10 s. So no p99 near 25 ms can be shown there.

## With all the keys

[A later page](1074-figures-of-earlier-builds.md#in-three-zones) has the figures.

- **30,000 a second** was stopped after 70 s, without an audit. The leader's step took 0.36 of its 4.3 cores, and its host withheld 2.7 more. Five learners fell behind and lost their clients to the other seven.
  Refused writes were sent again with their values, at ten times the usual bytes.
- **20,000 a second** had as its first voters the three machines from which least was withheld. Its p99 by the minute was 0.13, 0.13, 0.23, 0.81, 2.2, 2.4, 8.3, 9.1, 24 and 59 s, for the worst generator.
  The leader was killed at 305 s and fell silent at 434, and its zone was cut off at 566. Nine generators passed their audits. The tenth was stopped, since its list had not ended.

## What is left

1. **A takeover takes a second.** After one kill the successor had the lease in 0.13 s, and served 0.86 s after that. We did not find what it waited for. The last try's gaps were 0.28 to 0.38 s, with five voters.
2. **A full disk.** Each new leader soon read values from the bucket, 70,000 to 130,000 of them. Larger disks were not to be had.
3. **A refusal costs the whole request's bytes**, so an overload feeds itself on slow links.
4. Learners that hold only some values were not built.
