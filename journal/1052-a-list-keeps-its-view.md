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
