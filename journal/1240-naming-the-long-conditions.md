# Naming the long conditions, and why the product did not shrink

**Problem.** A review found the core hard for a stranger to read, and set a goal of under 100,000 lines of product. It had 117,000.

## What could be deleted

| where we looked | what it found |
|---|---|
| `deadcode`, staticcheck, and a count of each name's uses outside tests | Four functions that only tests call. Two were deleted. `entry.AppendPacked` and `bootstrap.Found` stay, since several packages' tests share them. |
| Runs of four or more lines that occur twice | Nearly all are declarations, or a lock and its `defer`. Real repeats were six loops that counted voters, seven tests of a put's state, and a few lines in package `node`. |
| Code kept for old programs | Five flags of `cairn recover` that had done nothing since v0.3.0. The rest opens old data, or carries a cluster through its upgrade. |

So the guess that much was dead or copied was wrong. The size is in the features, and only dropping some would reach the goal.

## What changed

| outside tests, in `internal`, `cmd`, `bucket`, `client` and `embed` | before | after |
|---|---|---|
| conditions of six terms or more | 45 | 15 |
| conditions of five terms or more | 146 | 81 |
| functions of 80 lines or more | 4 | 2 |
| methods of `Machine`, `leader` and `Archive` | 300, 201, 222 | 296, 202, 221 |
| lines | 116,909 | 117,196 |

Names and the new files' imports cost lines. Long files in `failover`, `etcdapi`, `replica`, `wire` and `node` were split by job, and package `protocol` now begins with its own words.

**The large types are still large.** We listed the fields that each method of `Machine` reaches. Only a few keep to one part of it, and four of those moved to `ownRecord`.
Most read the clock, the configuration, the head and the peers together, so a real split means new interfaces, and is no mechanical change. It was not tried.

## How it was shown to be harmless

We hashed the trace of 1,395 simulated worlds, with every message, before and after. All ended at the same moment after as many events, and 1,388 traces were the same.
The other seven are of worlds that load a checkpoint. Where we replayed such worlds, they differed only in that log line's `waited=`, which is real time. The simulation still catches all 420 planted mistakes, three of which had to be reworded.

A first comparison showed 65 differences, but the old build differed from itself in 59. A trace prints the address of a light node's filter, and a short run picks each story's variant by the order of a map.

The build's profile finds calls by their lines within a function, so it may now miss some in the functions that changed. That was not timed.
