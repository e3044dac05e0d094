Replaced in part by [415](../415-named-nodes.md).

# F80: `cairn recover` went on without nodes that were running, and lost their writes (narrowed, and open)

**Found by** a tester of the operator's tools, with real processes.

**How it showed.** Two of three voters were gone, and the third had 20 confirmed writes that the bucket lacked. Two commands were started within half a second. One said that the survivor "did not answer", and with `--yes`
recovered from the bucket alone, in four runs of four. It had no tail to upload, and so won the race even against one that had. That breaks promises 47 and 48.

The same tester then lost 20 confirmed writes with no node or disk failing, in five runs of five, and at de2a8f9 too. The bucket refused the nodes' puts, but not the operator's. The head stood still, so the command went on,
said that none of the three healthy nodes had answered, and recovered from the bucket alone.

**Cause.** All such commands are one peer, with one record, so the survivor knew only the later one's key. A node that has a leader answers no request for a seal. And a node that did not answer counted as a dead one.

**The first fix.** A node that has shown its key in a handshake is running. If it then does not answer, the command refuses, unless given `--accept-loss`. That also covers a survivor that cannot read the bucket,
cannot dial back, or is of another build. A name for each command would have mended only the first case. Both cases, run again, now lose nothing.

**A tester broke that,** with real processes. A node that is restarted while the bucket refuses it waits before it starts its transport, and so shows no key. Nor does one that is paused. The same 20 writes were lost, in four runs of four.
And a rebuild had no such check, though nodes were running that could not save their logs.

**The second fix** replaces the first, and asks less of a node. It counts as running if its peer address accepts a connection and holds it for a second. Both kinds of recovery refuse to go on without such a node's log.

The record of a command that was killed also made a halted node refuse `etcdctl snapshot save`, and showed in `cairn status`. Both now pass over that name.

**Tests.** `TestARecoveryDoesNotGoOnWithoutANodeThatIsRunning`, `TestNoRecoveryGoesOnWithoutANodeThatHasOnlyItsPortOpen` and `TestAHaltedNodeDoesNotWaitForARecoveryThatWasKilled` in test/recovery. Each failed before.
`TestWhatWasGivenUpNeverComesBack` and the two tests of F60 recover past paused nodes on purpose, and now give `--accept-loss` for that.

**Cost.** Two commands at once may both fail, and one must be run again. It takes `--accept-loss` to go on past a node that hangs, or whose address something else now has,
and to recover a copy of a bucket whose own nodes are in reach. A node that the command cannot reach still counts as gone, and the plan says so.

**Attacked** with real processes. The first fix held for both of its cases, a survivor on a narrow link, and a command without the peers' certificates, and broke as told above. At 918516e the command refused in all seven runs with nodes
that were restarted, paused or unable to save their logs. It refused none of six recoveries in which the missing nodes were dead. By reading, a node that is restarted at a new address while the bucket refuses it is still taken for gone.

A second reader found the changed test in internal/server/status stricter than before. It catches two planted mistakes.

Another read the three tests that now give `--accept-loss`. They still catch what they are for: four planted mistakes, in the jump, the lapses, and how a node takes a recovery's head. They no longer notice a recovery that is wrongly refused as needless,
or as the end of the last copy, which they did before. Other tests in test/recovery catch each of those.

**A node at a new address** was then run, with real processes. The only survivor was restarted on other ports while the bucket refused it, and a recovery lost its confirmed write. The plan said that it would.
The plan was carried out even if the node had been let in, and had put its record, while the question was on the screen.

**The third fix** is for that second case. After the answer the command reads the records again, and makes the same check of each node that has not answered.
`TestARecoveryDoesNotGoOnWithoutANodeThatHasShownItselfSinceThePlanWasMade` failed before. It costs a read of the records, and up to three seconds. A node that starts while the store is being loaded is still too late.

**Still open, with no fix possible in the command.** Until the bucket takes its record, such a node has told nobody where it is. The bucket and every known address look just as if it were dead, and to refuse then is to refuse
every recovery. `TestARecoveryDoesNotGoOnWithoutANodeThatTheBucketRefusesAtANewAddress` shows it, with `-known`. A `--peer-advertise` name that moves with the node avoids it.

**Attacked** at b89f418, with real processes. While the question was on the screen, the only survivor was started at its old address, at a new one, and started and paused. Each was refused, and a second run kept its write.
So it went with a new, empty node, which costs a needless second run. A restart of a node that had answered was not refused, and a start of all three ended in "the cluster is alive".
The second look refused none of 131 recoveries with `--yes`, after all nodes had been killed under load in a takeover. No test that existed was changed.
