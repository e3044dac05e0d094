# Settings change while the cluster runs

Decision: what `cairn set` changes is replicated state, like a user or a limit, and it overrides every node's flag until it is unset. 2027-01-10.

## The problem

Raising the quota of a full store, or lengthening the history before an investigation, took a rolling restart. That is the last thing an operator wants during an incident.

## Where a value is kept

| option | for | against |
|---|---|---|
| In the head, as [900](900-the-formats-of-this-round.md) planned | A node knows it before it has a state. | It needs a way to the leader, a defence against a delayed copy of the call, and a check of root at the leader, all of which a write has already. It fails in an outage of the bucket, and a rebuilt head loses it. |
| **In the log** | It gets all of those for one effect and one command. Backups and restores carry it. | The head still has the five values in force, so two places must agree. |

The plan's reason was wrong: only a leader acts on these settings, and it has a state.

## How it agrees with the flags

| rule | why not |
|---|---|
| The later of the two wins | A pod that is rescheduled would undo a change, in silence. |
| An override only changes what each node asks for, and they still have to agree | It is the least code, but a dead node then holds up the command for ten minutes. |
| **An override wins until it is unset** | Chosen. A rollout of that flag then has no effect, so each node logs the overrides as it starts. |

After an unset, a flag that was left out asks for the longer of its default and the value in force, as it does at a start. Otherwise the outcome would depend on which nodes had restarted since the set.

## Two traps

- **A new leader may not yet have committed the entry whose value the head already has.** It would then go by the flags, and could put a short retention for a moment, which is enough for a compaction. So it plans no settings while a staged entry changes the overrides.
- **A recovery that has lost the head reads the outage lease from the nodes' records.** A flag is in a record before it is in force, and an override was not. So records now tell of overrides, the leader waits for its own, and a starting node's record has at least the head's value.

Each has a story and a planted mistake in `test/sim/overrides_test.go`. Three in ten of the seeds' rollouts are now made by overrides. The quorum changes by the same steps as before, so the model is unchanged.
