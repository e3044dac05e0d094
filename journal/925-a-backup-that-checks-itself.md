# A backup that checks itself

Decision: a copier reads back all that a restore of the last revision needs before it reports that revision, reads the rest within a budget, and stores a damaged object again under a second name. 2027-01-10.
The figures are arithmetic. Nothing was measured at 40 GB.

## The problem

A copier went by the names in a listing. With one bit flipped in a chunk of the backup it went on reporting revisions that no restore could reach, while the source still had the chunk ([rounds-2](bugs/bug-rounds-2-a-backup-reports-on-top-of-damage.md)).

## What is read before a report

| option | reads at a start, for 40 GB | why |
|---|---|---|
| Compare the listing's sizes, times and ETags with a record | none | A disk that rots changes none of them, and a directory lists no ETags. |
| Note each check in the backup, and read what is due within a budget | the budget | A run would report on the strength of a reading that may be days old. That is the bug, with a bound on it. |
| Read everything | 40 GB for each snapshot that `--keep` holds | It has no bound that a user would accept. That is `cairn verify`. |
| **Read the newest snapshot and the chunks after it** | up to about 80 GB | It is what the report claims, and does not grow with `--keep`. Chosen. |

The price is that each single run downloads as much as a restore, and that `--follow` reports nothing for the first minutes after a start. It copies all the while, so no gap opens.
What a process has just put is read back too. That doubles the traffic of a copy, and leaves one rule with no exception.

The older history is read in a random order. That needs no stored cursor, and processes that are restarted often still cover it all. A single run takes up to 1 GiB.
`--follow` has two patrols, one for each kind, which share `--check-rate` equally, so that a week of history cannot starve the newest snapshot.

## How damage is mended

| option | why |
|---|---|
| Overwrite the object, or delete it and put it again | It breaks the promise that nothing is overwritten, and fails in the stores that are best for a backup. A wrong verdict could destroy the only copy. |
| Note that the object is damaged, so that it counts as lost | A restore could then not use it, though only one read may have been bad. |
| **Put it again as `again/<serial>/<name>`** | One wrapper of the bucket gives every reader the last copy. It costs one listing for each survey. Chosen. |

A damaged object stays in the copier's catalog. So the copier judges the very chain that a restore would choose, and expiry still deletes the object.
An object that the copier's keys cannot read counts as damaged, since a restore with those keys would fail too.

The last chunk also tells a new process where the backup ends. If its footer is damaged, the source's chunk of the same name says that. If the source has dropped it, its name has all that the rule for a gap uses.

## With real processes

A single node had 200 MB in a directory. A run with nothing new read 202 MB back, in 0.33 s of processor time. With one byte changed in a part of the snapshot, the next run copied that part again, and `cairn verify` passed.
With `--follow --check-rate 100MiB`, a byte that was changed in a chunk was found after 28 s, and mended. A restore then had every key.

## What is left

Damage that comes after a reading is unknown until the next. `cairn_backup_check_age_seconds` states that window.
