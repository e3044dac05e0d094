# moves-10: Two ways to go on using an original that has moved

**Found by** an independent test's reading of the code, and then run.

| how it showed | cause | fix |
|---|---|---|
| A `--read-only` node stayed ready at the closed original, and its watchers got nothing more. | Only members looked at the head's `moved`. | It exits, and says where the cluster is. It does not start there either. |
| A copy from before the move was written over the original, and `cairn adopt` made it a second home. | The closing was only in objects that the copy replaces. | It is also in `identity/<cluster>/moved.<id>`, which no earlier copy has. |

**Cost.** One more get in each check of the identity. To look at a closed original's data, use `cairn restore`, or the new home. A read-only node does not notice a closing by 13136ef0, which left the head open.

**The original is deleted first.** In one run a cluster stops, its prefix is emptied by mistake, and a copy is put back. In the other it moves before that.
Every object, name and endpoint is the same in both, and nothing there names the new home. That was taken to show that no fix was possible.
But the command need not adopt either unasked. It now refuses both without `--assume-no-original`, as it did an empty prefix. The cost is that flag, for a prefix that was put back or an identity that was rewritten.
`TestACopyIsNotAdoptedWhereAClosedOriginalHasBeenDeleted` was marked.

**Still open: directories.** A copy whose closed original has been deleted looks like a directory that was renamed. That is plain use of a single node, so it needs no flag.
`TestACopyOfADirectoryIsNotAdoptedOnceItsClosedOriginalHasBeenDeleted` is marked.

**Tests.** `TestAReadOnlyNodeDoesNotServeAnOriginalThatHasMoved` in test/recovery, and `TestACopyThatIsPutBackOverAClosedOriginalIsNotAdopted` in internal/storage/archive/identity.

**Fixed since.** A copy does not look like a renamed directory after all. A rename leaves each file's device, inode and time of change as they were, and no copy keeps all three.
The identity now has those of its anchor (`file`), and only a directory that still matches is adopted without an original. Any other needs `--assume-no-original`.
The inode alone would not do, since a copy that is made after the deletion is often given the same one. The leader notes them again after its start and as it stops, in case of a `chown` or a new device number.

**Cost.** That flag, for a directory that was moved to another file system, or renamed before any node of this release had run in it.
A clone of the disk itself keeps all three, and is [X10](bug-known-X10-an-exact-clone.md).

**Tests.** The marked one has real directories now, in directory_test.go. `TestAnEmptyPlaceCountsOnlyForADirectoryThatHasLeftIt` let a clone in memory stand for a rename, which is the bug.
It is now `TestAnEmptyPlaceDoesNotShowThatTheOriginalIsGone`, and `TestADirectoryThatWasRenamedIsAdoptedWithoutAnOriginal` checks its other claim with a real rename.

**A closing by v0.3.0** is now noticed too. A read-only node reads the identity as it starts, and does not start at such an original. That release cannot close a bucket of today's format, so one look is enough: `TestAnOriginalThatAnEarlierReleaseClosedIsNotOpenThoughItsHeadIs`.
