# Ten times the fleet, in three zones

## The question

Do 6,000,000 keys, 30,000 writes a second and 500,000 watchers hold, with a p99 under 25 ms, when nodes share no cores, disks or links, and zones are 1 to 2 ms apart?
And do they hold through a killed leader, a silent one and a lost zone?

One machine can't say. Four times the fleet takes half of its 32 cores and most of its disk, and ten times would need 1.3 GB a second of events and over 150 GB of disk.

The fewest machines follow from [the last try](275-ten-times-through-proxies.md). Their links carried 150 to 490 MB a second, so the events need twelve nodes, or eight once a zone is lost.
Three voters make fifteen. Each of ten generators plays one fleet through a proxy of its own, and the bucket's 85 GB need the disks of four emulators.
