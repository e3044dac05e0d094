# A list keeps its view

Decision: a node tells all the others the revisions of its lists, and they keep the same view. Sweeps keep a view's values from a list of what was replaced. 2027-01-10.

## The problem

A list that moved took 81 s for 168 pages, against 1.5 s. It was as slow after a pause of 30 s, or once 512 other first pages had come before its second. On a light node it would be so always, since the voters would sweep the values that it needs.

## Options

| option | why not |
|---|---|
| Pin at the voters, and forward pages to them | Forwarding needs users, quotas and large responses on the peers' port, and puts lists on the nodes that commit. A view is a pointer, and every node has the keys. |
| Keep what it takes to undo every revision for 30 s | It needs no message, but about 1 GB on each node at 30,000 writes a second, with or without a list. |
| Build the state from the chunks' summaries when a list arrives | That is what a node does that has started since. It cannot make the voters keep the values. |

News goes out every 20 ms, and again every 5 s while the list goes on. A read with a limit of one key is not told, since locks and probes make thousands.
A list that has more to come is awaited for two minutes, and one that has ended for 30 s as before. The limits on memory are those of [770](770-a-list-that-did-not-end.md), and a node's own lists come first.

## Sweeps

A sweep used to wait up to 45 s for young views, and then walked up to 16 old ones. With every node keeping every list's view, that would be 2.7 GB more garbage on each voter at the target, and a second of work for each view.
Now the values that a record replaced are noted as it leaves memory, if a view may have them, at 32 bytes each. A sweep keeps those that are live at some view's revision. It waits for nothing, and works for any number of views.
Views that nobody is reading may keep a quarter of the live data, and nothing once the disk is full.

## A list with no view

A node that has started since the list began still reads the chunks. It now leaves the values that it fetches ahead in its cache, and only their names in memory, so ten times as many fit. In the test of that case 9 pages of 20 read the bucket, where most did.

## Measured

119 pages of 500 values of 4 KB, under 1,000 to 2,000 writes a second, with 8 MiB of recent records. The machine's load average was 100 to 280, so these show little but the large differences. Seconds, for each run:

| the list | before | now |
|---|---|---|
| stays on its node | 2.5, 1.6 | 2.5, 1.7, 1.6, 2.7 |
| moves to another full node, 8 s after its first page | 7.0, 5.1 | 2.1, 2.2, 3.9, 1.9 |
| pauses for 35 s | 5.5, 8.8 | 2.3, 1.8 |
| stays on a light node | | 2.3, 2.8, 3.9 |
| moves between light nodes | | 16.3, 3.0, 4.3 |
| moves to a node that has restarted | 10.2, 5.3 | 7.1, 8.0 |

The run of 16.3 s had five nodes on three busy cores, and none of them read a value from the bucket. That a moved list is at most twice as slow is thus likely, and not shown. After a restart it is four to five times as slow.
