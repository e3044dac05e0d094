# 415. A recovery works from saved logs, and gives up only the nodes that are named

**The problem.** `cairn recover` dialled the nodes, and took one that did not answer for dead. [F80](bugs/bug-F80-a-recovery-that-was-shut-out.md) was patched three times, and its page ended with "no fix possible":
a node at a new address, which the bucket refuses, looks just like a dead one. That is true, and so the command must not decide. It also had two planners, with two ideas of which nodes were accounted for.

**The decision.** There is one plan. Each node of which there is a trace has stopped cleanly, has a current log in the bucket, or is named in `--give-up`. The peer client and the probe of ports are gone.

| how a survivor's log gets to the command | verdict |
|---|---|
| Dial it, as before | Needs addresses, certificates and a way back. Dropped. |
| The command puts a request that nodes poll for | Saves nothing needlessly, but adds an object, a read for every node without a leader, and a write before the operator's yes. Not built. |
| The node saves by itself, without sealing | The log is not final: the node can acknowledge more. As a planted mistake, the simulation shows that within 23 simulated seconds. |
| The node seals, and then saves | Chosen. A leader that returns after a whole lease pays one takeover. |

**Current and final.** Under a sound head, a log counts if it is sealed under that very head and, for a voter, comes from a disk that remembers the voting process. No lease enters that rule.
The wait for the lease remains for reads without voters, and to leave a live cluster alone. Without a sound head, a log counts if nothing in the bucket has overtaken it.
A node that merely lagged counts too, if its record vouches for the log: the process in it had ended, or says that it is halted and saved just that.
That cannot be a proof if the whole bucket was put back, and the plan says so.

**Wrong guesses.** I first demanded one log that both reached the objects and knew the last epoch. A second winner knows the last epoch, and the true leader has the last write, so three running nodes were called unheard.
`TestNeitherASnapshotNorARecoveryKeepsABranchThatBeganOnAHeadThatWasPutBack` showed it. I blamed the way that a record was matched to its log, and made the record name the log. That is more exact, and was not the cause.

**What was not merged.** With a sound head the history is that head and the best tail. Without one it is the checksum chain. Using the chain for both would read every footer, lose the prelude, and refuse or drop
in cases of second winners where the head tells the answer. So the ranking of tails stays, as a pure function.

**Cost.** Sealed logs hold keys and values, so the leader deletes them after a takeover. Only a process that has saved or found one lists them, so they can stay until the leader is next restarted.
The protocol gains no kind of step, since a seal was always safe at any time. No model was written for it.

**Tests.** The tests of test/recovery that go on without nodes now name them, and expect "saved its log" and "is given up" for "answered" and "did not answer".
`TestARecoveryDoesNotGoOnWithoutANodeThatIsRunning` cuts the survivor from the bucket, since nothing dials back any more, and runs the printed command in a shell. None there was deleted or renamed.
