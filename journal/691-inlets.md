# An entry crosses into a zone once

Decision: each other zone has an inlet, which relays to its learners, and to its other voters while no commit could wait for it. 2027-01-08. Stands, and [646](646-ten-times-in-three-zones.md) amends it for a leader with many learners.

## The problem

A leader sent each entry to every node: three or four times across zones with five voters, and once more for two learners in three. [690](690-bytes-between-zones.md) has the bytes.

[Relays](58-off-the-leaders-link.md) already did what was needed, for learners at high load. To the rules for safety they are a network that loses and reorders, so no message changes and the models stand.
What is new is that a *voter* may be behind one.

| option | |
|---|---|
| Relay to learners only. | Five voters would still cost three or four crossings. |
| Always relay to a zone's second voter. | With another zone down, a stalled inlet stops all writes until it is noticed. A planted mistake shows it. |
| **Relay to it only while the voters outside its zone are a prompt quorum.** | It takes two failures at once to hold up a write. |

Two smaller rules followed. A relayed Append could arrive after the leader had died, and make a voter believe in it again: so a voter takes it for no sign of life.
And a node that leaves a failed inlet is sent everything since its last acknowledgement at once, without the round trip that would find the gap.

## What the simulation shows

`test/sim/inlet_test.go` kills, pauses, cuts and slows an inlet. The node behind it stays within two looks of 160 ms, the leader stays, and with a paused inlet no commit takes 10 ms. Five planted mistakes are caught. 4,500 fresh seeds with zones passed, and 1,500 without. So did 1,000 more with zones after 646.

## A wrong guess

We took inlets for a mere saving, which should give way at the first lag of 100 ms. Page 58 had already found that falling back on the leader feeds itself, and on separate machines it did so again: see 646.
On starved cores they also give way needlessly. With learners the fleet's write took 3,510 bytes in one run and 4,350 in the next.

## Not built

A write that enters at a node behind an inlet crosses three times, since the inlet does not have its value. Forwarding through the inlet would make that twice, for one more hop, and one more node whose failure a write meets.
