Replaced by [blocks of revisions](../406-blocks-of-revisions.md).

# O2, G2: A restore, a recovery or a move used revisions again

**How it showed.** A second restore of one source, or the recovery of a backup, started at the same revision as the first. An import went on from the snapshot's revision, though etcd had since
made more as key leases expired; the way out had the same hole. Each time a watcher crossed from one history to the other with no error.

**Cause.** The new revision depended only on the source, which knows nothing of the other history.

**Fix.** All four go to one figure, the microseconds since 2026 (`entry.JumpPast`), which no history can have reached. A command waits if the clock has not yet passed the source, so that
a later jump cannot fall short of it. Adding the clock to the source's revision was turned down: restoring a restored cluster and then the original would go down. That is only the fallback, with a warning, for a revision far ahead of the clock.
A file for etcd carries the jump itself, so the guide's command needs no flag. A rebuild now knows a jump by its taking more revisions than entries, and not by its size.

**What remains.** The clock must be right. And a source that stays in use beside its fork reaches the fork's first revision in the end: at 3,000 writes a second, after 333 times as long as lay between their jumps, or centuries
if it never jumped. Before, it had a fixed 10^13. No fixed distance can be had together with the order of jumps: see [A1](bug-A1-a-watcher-from-further-ahead.md).

**Tests.** `TestEveryJumpPassesTheRevisionsOfAllThatWereMadeBeforeIt` in internal/storage/archive, `TestAFileStartsBeyondTheRevisionsThatItsSourceGoesOnToUse` in internal/storage/etcdsnap, and the round trip in test/compat/migration,
which used to require that the revision stays and now requires that watchers list again. The three original reproductions pass.

**Cost.** Every watcher lists again after a move, in or out. Revisions after one have 14 digits. `etcdutl snapshot status` no longer shows the revision at which a file was saved.

**Attacked.** The old rule was put back for a restore, a recovery, an import and a file for etcd in turn. Each time one of the two in-process tests failed, and for the last two the round trip did too.
The changed tests are as strict. A search found no loop or encoding that needs small revisions, and test/compat/kubernetes passes on a build whose first revision has 14 digits.
A clock that is behind, or a source that overtakes its restore, left a watcher silent: that is [A1](bug-A1-a-watcher-from-further-ahead.md).
