# The last run at full size

2027-01-10.

## The questions

One machine holds neither the target's 40 GB nor its processes, and on it the nodes share their cores, disk and network. Nine nodes and some small machines for the bucket are the least that answer these.

1. **On a machine of eight cores, does the p99 gain if Go has fewer processors, if the loop does not poll, or if a snapshot's parts are evenly spaced? And does a storm catch up, with and without skipping the values that nobody on the node watches?**
   One run switches the first of these on and off every 10 s, so that the hosts' noise falls on all alike.
2. **Does the finished build hold 30,000 writes a second for ten minutes with compactions, a snapshot and lists, and through the brief's three failures, a lost zone and a power cut, with every answer checked?**
   [The last run](1120-the-whole-target-on-nine-machines.md) had no compaction, lost a generator, and tried neither a slow bucket nor a storm.
