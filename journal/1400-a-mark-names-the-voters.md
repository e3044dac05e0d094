# A mark names the voters

**The problem.** With the head lost, `cairn recover` learned who might hold a confirmed write from each node's own record. But what takes the head often takes records too. A record that was [damaged or deleted](bugs/bug-drills-7-recover-forgets-a-voter.md) hid its voter, and one that was [put back](bugs/bug-drills-9-recover-believes-stale-records.md) said that the voter had left. Nothing outside the head named the voters.

**The rule.** A node that any evidence names is accounted for or given up by name, and no record speaks against later evidence.

- A mark now has the voters' names. So has, with no further request, every record, every saved log and each disk's `last-head`.
- Without a sound head, every voter in any mark counts. So does every name under `nodes/`, readable or not, and that holds with a sound head too.
- If the records have missed a head, no `left` from before that head is believed. They have missed it if its holder's record is of an earlier epoch, or a voter has no record, or one that says it had left before. If no record knows the last epoch of the logs and chunks, none is believed.

| option | why not |
|---|---|
| Ask for as many nodes as `replicas`. | One node with the default of three would always be refused, and a learner would hide a missing voter. |
| Believe no `left` that is older than the newest mark. | Every name that a cluster has ever had would have to be given up, and the wait for the outage lease would always apply. An operator who pastes a long list reads none of it. |
| Doubt only the records that a mark contradicts. | A node that returned after the last surviving mark is in none. One stale record shows that the others may be stale. |
| Put the voters in the saved log alone. | A node that starts without a head has only its disk's mark to go by, and with no saved log the records must do. |

**Cost.** A record, a saved log's description and `last-head` grow by the voters' names. `last-head` is padded to 4,096 bytes, which is still one block. The field is optional and readers of the record format ignore unknown ones, so no version changes. A mark of v0.5.0 lacks it, which is why the comparison of two nodes' marks in a takeover (`outvoted`) uses `Mark.Same`.
After a rollback of the records, or if someone has deleted the record of a retired voter that another record still names, a rebuild asks for retired names too.

**What no rule can see.** A voter is missed only if its own record is gone or put back, and nothing that survives was written while it voted. Marks that v0.5.0 wrote name only the holder.
