# The target on nine machines

2027-01-10.

## The question

On one machine of 32 cores the target uses all the processors: 18 cores for three nodes, and 8 for the generator. Three nodes also share one disk, which holds a fifth of the 40 GB. So that machine cannot answer this:

**Do three voters and six light nodes, each with 8 cores and a disk of about 25 GB, hold all 40 GB at 30,000 writes a second with 500,000 watchers? If not, what binds first, and what does a killed leader cost?**

The smallest cluster that answers it is those nine, and four small machines for the bucket, which outgrows one disk.
