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
