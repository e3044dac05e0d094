# Loading, and the first touch of memory

Loading 4 GB took 15 to 18 s, and no core or disk was full. A third of a follower's CPU time was the kernel supplying
huge pages, 6 ms for each, inside the replica's steps. Package `governor` now has that done ahead of the heap.
