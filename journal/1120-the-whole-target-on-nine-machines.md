# The whole target on nine machines

2027-01-10.

## The questions

One machine of 32 cores holds neither the target's 40 GB nor its processes ([1082](1082-the-target-on-nine-machines.md)). Nine nodes and four small machines for the bucket are the least that do.

1. **What do the leader, a voter and a light node spend their processors on at 30,000 writes a second, and what is these machines' floor?** No earlier run on them took a profile, or timed a server with no store.
2. **Do the changes that follow from that hold the rate?**
3. **Does the rate hold for ten minutes with compactions, snapshots and a list, and through a kill, a silent leader, a lost zone and a power cut?**

Ten minutes put about 140 GB in the bucket, so the last run needs eight small machines for it.

The first attempt at question 3 was given up after a minute at the full rate, when the hosts withheld half of two voters' time. The second asks it at the rate that the machines' floor allows.
