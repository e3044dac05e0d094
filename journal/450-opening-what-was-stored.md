# Opening what was stored, and the move to the new layout

## The problem

f87f8f7 became the release v0.2.0, so what it stored must open in every later build. This replaces [186](186-no-older-builds.md).
The fixes of this round add fields to the head. v0.2.0 drops JSON fields that it does not know, and makes each head from the last,
so one put by an old node would have erased them.

## Options

| option | what happens | chosen? |
|---|---|---|
| keep format 10, and add fields | An old node that is started again leads, and drops the settings and the identity. | no |
| format 11 for everything in an envelope | Both builds pass over a record of another format as damage. An old node that wakes would see no successor's record, and could serve from a head that was put back. | no |
| format 11 for the head, 10 for the rest | The old build refuses the head, and still reads the records that speak against an older one. | **yes** |
| a list of required features in the head | It needs a name for each feature, and someone to remember to add it. | no |
| refuse a head of format 11 that has an unknown field | The same effect with no list: a later field is left out while it is unused, and fences older builds once it is set. | **yes** |
| speak both peer protocols, so that the upgrade rolls | Two protocols to keep safe, for one stop of a few seconds. | no |

Nothing converts a bucket. A head of format 10 is closed by the usual rules, and the bid that replaces it has format 11.

## The fixtures

The earlier tests compiled old commits, which needs git's history and says nothing once an old commit stops compiling. `test/upgrade/testdata` has
directories that v0.2.0 itself left: stopped cleanly; crashed with 30 confirmed writes in the logs alone (the bucket was refusing puts); a single node that
crashed with its tail inside the head; and a cluster that began with an import, so that its revision has jumped. Each has what a client read from the old build: every key, every
event since a compaction with its previous value, key leases, users and rights. The test asks the new build the same questions, then wipes the disks and asks again.
The four take 1.8 MB, since the logs' 16 MiB segments are nearly all zeroes.

A wrong guess: that "formats 1 and 2" were two builds. They are the bucket and the log of one, e9d9fb2. The first version, 1084cf2, has no users, so its recording failed and it has no fixture.

Two tests still compile v0.2.0, since they are about its running nodes: a rolling upgrade by mistake, and an old leader that wakes.

## The layout

The packages moved and 379 names changed by script, in 5 s, touching 790 files. Of the planted mistakes, 15 no longer matched the source and 5 more
no longer compiled. `TestEachMistakeStillApplies` now finds the first kind in 0.1 s. Compiling them all takes about 20 s of a busy machine, so the second kind is left to the full run.
