# What a backup may delete

`Copier.Expire` chose its floor by one subtraction: the copier's clock less the time that the store had given a snapshot's description.
Two independent tests lost history that way, one [by a bad bit](bugs/bug-operator-G1-expiry-deletes-the-way-around-damage.md) and one [by a wrong clock](bugs/bug-leads-L1-a-wrong-clock-expires-a-young-backup.md).

## The rule

The floor rises to a snapshot only if all of these hold.

1. It is `--keep` older than the backup's newest sound snapshot, by the entries' `Clock`. That is the cluster's own measure for retention, and it never runs ahead of real time.
2. It was copied `--keep` before that snapshot, by the times in one listing of the backup. This keeps a copier from deleting what a slower one is putting, and keeps to a store's lock on young objects.
3. From it on there are two snapshots that share no object, not counting those that are known to be damaged.
4. It has just been read whole, with its layers and its description. An earlier verdict does not count, since with `--follow` that can be a week old. If it is damaged, the one before is tried.

The fourth is the proof. Any way to a later revision that starts before the floor passes through the floor's entry, so the floor's snapshot can take its place.

## Options for the clock

| option | why not |
|---|---|
| Read the store's present time, by a put and a listing | One clock, but a jump of that clock still deletes everything. With `file://` it is the machine's own. |
| The snapshots' `Wall` | A leader's wrong clock would shorten the history. |
| The store's clock and `Wall` together | On one machine with `file://` they are the same clock. |
| `Clock` of the last chunk for the present | A backup of a quiet cluster may have no chunk after its snapshots. And `--follow` expires only at a new snapshot anyway. |

`Clock` is not in a snapshot's description, so it comes from the snapshot's meta, which needs no new format. Only those that pass the second rule are read, oldest first, up to the first young one.

## Cost

- Each rise of the floor reads one snapshot. With `--follow` that is about one more for each that is copied.
- History does not age while the cluster is down, nor between the newest snapshot and now. So a backup keeps up to one interval between snapshots more than it did.
- A damaged snapshot holds the floor back until the next sound one is old enough.

## Also mended

A layer is now kept for every snapshot whose description is in the listing. It was kept only for those in the copier's catalog, which lacks another copier's. Damaged descriptions below the floor are deleted, and were left for good.
