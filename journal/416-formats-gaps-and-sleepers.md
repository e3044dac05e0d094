# 416. Three more guesses of the tools

**The format of a bucket without head or records (F70).** Formats 4 to 10 all wrote the version 4 in each section, so the objects told nothing, and the command assumed its own format.
A marker object would be one more thing to lose, and a new name for objects would change every checksum. The section's version byte is now the bucket's format, at no cost in bytes.
With only objects of version 4 and no record, the format is unknown and the bucket is refused. That includes a bucket of format 10, unless a node's disk has a mark that this build can decode.

**Chunks in a gap (F76).** `cairn verify` now lists the chunks in the gap, and names those whose footers cannot be read. A chunk that is gone with its index has no name anywhere,
since the name has the writer's epoch in it. It is given as a pattern on its first entry. `TestVerifyNamesEachDamagedObjectOfAPrelude` expected the made-up name, and now expects the pattern.

**A node that slept through a rebuild of a bucket that was put back (F55).** Its mark looks like that of a cluster which went on after the rebuild was undone, so once it was in the bucket no node could start.

| option | verdict |
|---|---|
| Ignore the marks of nodes that were given up | After an undone recovery those very nodes go on, and their writes would be lost. |
| Ignore a mark unless a chunk of its epoch exists | Running nodes check the records too, and have no listing. Writes that are only in the head leave no chunk. |
| Make a recovery impossible to undo | It takes a second object that cannot be put atomically with the head, and takes away the operator's way back. |
| The sleeper does not put that mark | Chosen. A node that starts has always followed this rule. |

The sleeper still halts. It holds back its record and log only if the head is a rebuild's own, its epoch left no trace, its mark is from before the rebuild by the clocks, and nothing in the bucket speaks against that head.
After an undone rebuild the records do speak against it, whatever the clocks say. What is given up: the rebuild is undone, the *whole* bucket is then put back to just after it, the command's clock was ahead,
and an empty node starts. The halted nodes no longer stop that node.

The old test of F55 put the sleeper's record with a plain put, which no node does. It now goes through the calls that a node makes, and a second test has real processes.
