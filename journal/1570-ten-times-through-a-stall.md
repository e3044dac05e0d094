# Ten times, through a stall

2027-01-10.

## The questions

One machine holds neither the target's 41 GB nor its processes, and its nodes share their cores, disk and network. Nine nodes and some small machines for the bucket are the least that answer these.

1. **Between those machines, does one TCP connection bind the stream? How full is the leader's link, second by second? And where does a write's time go while nothing stalls?** A first run asks that of the prototypes for catching up.
2. **Does the finished build hold 30,000 writes a second for ten minutes, and come back within 10 s of each fault? At what rate does it break?**
