# An undo that does not guess

`cairn undo --by USER` took a key back to what it was before the user's *last unbroken run* of writes, and took every change without that user's name for somebody else's.
Seven finds came of that and of its neighbours: operator-G3, G4 and G7, leads-L2 and L3, platform-P4 and reports-U2. In most, the command exited with 0 over a wrong key.

## The rule

The aim is the key as it would be had the user not written since the moment. A model can compute that, since it knows the true authors. The command claims it only where the history proves it.

| the key's changes since the moment | outcome |
|---|---|
| All since the user's first are the user's. An expiry counts with the put that named the lease. | It goes back to what that first write found. |
| Another user's follows one of the user's. | Named. That write may carry the bad value along, by `ignore_value` or by reading first. |
| That other write restored what the user had found, or the key was missing then and is again. | Nothing of the user's is left, so the trail begins anew. A second run after an interrupted undo therefore succeeds. |
| One has no known author. | Named, with the `--revision` after which all are known. |
| No moment was given, and the value to go back to is older than the history. | Named, with the floor's `--revision`, by which the operator vouches for it. |

Any named key fails the command, after the other keys have been put back. So does a history with no write of that user under the prefix.

## Options

- **A warning for values from before the floor.** Most sound undos go back to such a value, so naming them makes `--by` without a moment need a second run on any old cluster. We took that cost. Nothing in the history tells a good old value from the user's own, and a script reads no warning. A moment, such as `--time "30m ago"`, avoids it.
- **An author for each key in snapshots** would answer that. It needs a new format, and memory for each key.
- **Take back the last run, and name the key too.** That writes the user's own bad value in the case of leads-L3.
- **Tell writes with authentication off from those of v0.4.0,** by following the users through the history. The program that later signs in as the user may have made either.
- **A mark on imported entries.** v0.5.0's are stored without one. The state's `Source` already has the revision of the switch, and a snapshot's meta gives it with one read. New imports log no author all the same.

## What it takes on trust

- The switch from etcd is the default moment, and counts as one that the operator chose: they compared the two stores there. The summary says so. From an earlier `--revision`, etcd's changes have no known author.
- Writes before the moment stay, also a deletion of a key that the user then made again. The summary names the moment, and says if it is only where the history starts.
- A write of another user *before* the user's first is taken to be free of the user's older work, unless it left the value as it was.

## Cost

One more read of a snapshot's meta for `log` and `undo --by`, and of the chunks after it while an import runs. Scripts that took exit code 0 beside named keys now get 1.
