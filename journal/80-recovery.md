Replaced in part by [415](415-named-nodes.md).

# How `cairn recover` gets the surviving logs, and what running nodes do about it

**The problem.** With the leader and another of three voters gone, the survivor's log holds about a second of confirmed
writes that the bucket lacks. The command has to get at them, and afterwards no process may blend what it showed before
with what comes after.

## Getting the logs

Only the first was built. The others were turned down by argument, not measurement.

- **Join the mesh (chosen).** The command publishes a key in the bucket like any node, and sends the `Seal` and `Fetch`
  that a takeover does. Nodes needed no new message. The instruction is "start what you have, and run this", and it
  works from inside a running container. The price is that nodes must be able to dial the command back.
- **Read data directories.** No network, but the operator must stop the survivor and still reach its volume, and copy
  directories about if there are several. One that was forgotten would silently not count.
- **Have nodes upload their tails on request.** No dialling back, but a new path in the protocol that runs once in years.

## Running nodes

A survivor may have shown entries that recovery drops: it may be paused or cut off while the command asks. Rolling its
state, history and watchers back would be a path through every layer, used by nothing else. Instead the head records the
recovery's epoch, and a node that sees it change goes inert and starts over through the ordinary start-up.

Is that needed, given that the bucket always wins? With the check in `learnHead` disabled,
`go test ./test/recovery -run GivenUp` failed with a linearizable read from the old history:
`n1 has the keys ["flushed" "lost"], not ["flushed" "new"]`. A follower's read waits until its own index reaches the
leader's, and the old log can be the longer.

Reading that path showed a second way in, which no test has hit: a follower could take a new leader's `Append` whose copy of
the head had been lost with a stream, and ask it for a read before learning of the recovery. So a follower now has no
route until it has the head of its leader's epoch. The first `Append` normally carries that head, so this costs nothing.

## A wrong guess

The first version refused as soon as the head moved. In the first run of the tests it declared a stopped leader alive:
that leader's last put was still in flight when the command first read the head. Now the wait starts over once, and only
a second move counts as life.
