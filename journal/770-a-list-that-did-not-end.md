# 770. A list that did not end

Decision: a list keeps its view, and that view's values, for as long as it is read and the live keys leave room. 2027-01-08.

## The problem

[At ten times the fleet](646-ten-times-in-three-zones.md), a list of 4 GB had not ended after ten minutes. That run was not traced, so the causes below come from reading the code,
and from making each happen on a small store. They share one effect. A page that needs the bucket at all takes 50 to 300 ms for each round of requests, in place of 10.
The list then lasts longer, so more of its keys change, and more of each page is in the bucket.

| cause | now |
|---|---|
| A view went once it kept alive twice `--recent-bytes`, unless all its keys fitted that. [662](662-a-page-of-a-list.md) foresaw this. | Views that are being read also share half of the keys' memory that the live keys leave unused. |
| A costly view went after 2 s without a page. A client that takes many nodes in turn leaves each idle for longer. | It may be idle for 30 s, like any other. When room is short the idlest go first. |
| A `RangeStream` lost a costly view even while it was read. | It has the same rule as pages. |
| Sixteen reads of other revisions, between two pages, displaced the view. | A view is expected to be read for as long again as it has been, so the short ones go first. |
| A sweep of the values waited for the list up to a deadline, and then took its replaced values. Meanwhile nobody's garbage went, which fills a disk. | A sweep waits only for views under 45 s old. It walks the older ones, and keeps their values. |

`TestALongListNeedsNoBucketWhileTheGarbageOfOthersGoes` lists for seven minutes of a fake clock, and allows no read of the bucket.
It fails without the shared room, without the rule for displacing, and without the sweep's walk, each taken out by itself.

## Figures

The first cause on real nodes: 0.4 GB in 120 pages, with a pause between pages and few recent records, so that the view becomes costly as it would at ten times the fleet.
Old and new took turns on four cores of a very busy machine. The changes were not timed apart.

    go run ./bench storm --parts list --scale 0.1 --rate 1500 --history 1s --list-pause 100ms --cairn-flag=--recent-bytes=2MiB --cairn-flag=--memory-bytes=2GiB

| | seconds, of which 12 are pauses |
|---|---|
| before | 106, 98, 86 |
| after | 13.8, 15.0, 14.3 |
| a server with no store | 12.9 to 13.3 |

All 4 GB of the fleet, at 3,000 writes a second and without pauses, took 25.9, 25.5 and 17.7 s, and the server with no store 19.7, 16.7 and 9.7. That is **1.31, 1.53 and 1.82 times, for a goal of 1.5**.
The machine's load was 75 to 124, and changed between the two halves of a run. The nodes had 4 GiB each, and their files were in memory.
The only quiet run is still 662's, at 1.42. A page costs what it did then: it is loaded whole before its first byte is sent.

## What is left

The run on fifteen nodes was not repeated. A list still needs the bucket for most pages, as in the row "before", in three cases:

- It moves to a node that has served none of its pages, once its revision has left that node's memory. A failover can do that.
- It pauses for over 30 s, or the live keys leave no room.
- The node's disk cannot hold all the live values. Those are not fetched ahead. That run's disks were full, so it may have met this too.
