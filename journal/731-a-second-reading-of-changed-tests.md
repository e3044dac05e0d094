# A second reading of the tests that changed

These are the fault tests and checks of the simulation that changed between 343b1197 and 9cfee4b4. 2027-01-08. At 29338f73 the simulation caught all 241 of its planted mistakes, and later the two that were added.

| change | as strict? |
|---|---|
| A head's counter may jump with its epoch. | Stricter. Without an award it still rises by one, and the epoch is now bounded too. |
| `epochBegan` counts an heir's turn. | Yes. An epoch can only end sooner by that. |
| A bid or claim that is made anew was dated anew. | The same by default. **Weaker with `--succession`:** the first put, landing on a head that was put back, got the later date. We made `skipped` part of the key, so each keeps its own. |
| The keeper waits for an heir's claim. | Yes. So does the node's. |
| A final log covers the award, and a leader may wake in a turn. | Stricter. |
| A trusted disk is never rolled back or damaged. | Yes for other disks. It is the stated limit of promise 118. |
| The memory check leaves out what is shelved. | Yes. That is the simulated disk. |
| It does not see `entry.Stock`'s spares. | Yes. The check has not changed: it counts lengths, and they are empty. Fixed arrays bound them. |
| K4's test lost its mark, and its sibling has a disk that refuses. | Yes. The checks are the same, and both mistakes are caught. |
| K6's test lost its mark, and verifies the bucket. Two tests of a draft that waited for its process are gone. | Yes. A former leader now keeps nothing, and eight causes of a draft's replacement are tested in place of one. |
| `TestSnapshotsGoOnWhileADeleteHangs` takes a lock. | Yes. |
| `TestASnapshotThatHasBegunOutlivesACompaction` | Stricter. The old case is one of six. |
| X6's test | It has not changed, and still has its mark. |
| The tests of `gctuner` have other figures. | They follow a new policy, and are no fault tests. |
| 343b1197 itself | Yes. It changes the pause between a winner's checks, and not what they must show. Its mistake is caught. |

## A limit that was fitted

`TestAVoterThatSealedForAnHeirWhoNeverCameIsBroughtBackInAnOutage` is new, and [was given 9 s](737-a-check-of-the-line.md) after it had failed with 6. The protocol has no such bound, and `-tellings 100` **fails at seed 81.**
The voter may have sealed several turns, and the leader passes only one of its own every 3.5 s. In 300 tellings with no limit the voter always came back: 209 times within 3 s, 87 times after about 6 s, and 4 times after 9 to 10 s.
The others served meanwhile, with gaps of at most 0.56 s. So it costs one node's time, and only with `--succession`. We left the test alone, and added the case to H37. A fix would have the heir pass every turn that is sealed at once.

## The rebuild's new rule

An epoch counts as won if a saved log's own mark awards it, and a record in this bucket tells of the same leader. We found no way for a copy to use that. A bid or a recovery on a copy takes an epoch past the award, and a rebuild
one that is 1,000 further. Only the voters' running processes can take a turn.
