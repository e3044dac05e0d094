# One fair queue

Decision: writes wait at their node or proxy in a line for each caller, behind a window that is sized by measurement. The leader's line follows the same rule. 2027-01-10.
Replaces the doors of [670](670-a-door-for-overload.md) and [760](760-the-queue-behind-the-door.md), and the line of [57](57-overload.md).

## The problem

Four places judged overload: the node's door, its queue of costly writes, the proxy's door and the leader's line. Each had thresholds for who is modest and what is cheap, and only the first three knew callers.
A door could refuse, but could not reorder. So whatever it let in stood in front of a modest client, in links, logs and the leader's line, which are all first come, first served.

Beside a flood, a client without a user had 3% to 34% of its writes refused. Beside 2,000 callers that compared a prefix its p99 was 3 s. One hot key of 512 KiB filled the backlog, and took its median to a second.

## The options

| | |
|---|---|
| A fair line at the leader alone | The followers' links, the log's syncs and the followers' applying would still be full, and a refusal would cost a trip. Kept as the second stage, since only the leader knows its time and its backlog. |
| A fixed number of writes under way | Any number that keeps 20,000 a second under 50 ms starves a cluster whose commits take 20 ms. |
| Shrink the window when writes are late, as TCP Vegas does | After a failover every write is late, so it would shrink just when it is needed. |
| **A window of the best recent rate, times the time of a write that meets no queue, as BBR has** | A stall leaves it as it was. It needs that time, which takes a probe while there is a queue. |
| Deficit round robin | A newcomer waits a round, which is long in a crowd, unless it has a list of its own. |
| **Start-time fair queueing** | A newcomer goes first with no special case. It takes a heap. |
| Trust proxies, by a list or a certificate, to name their clients | One more setting, and a wrong one is a hole. |
| **Two levels: a named client only divides the share of whoever names it** | Nobody need be trusted. A fleet behind one proxy counts as one caller against a direct flood. |

## How it works

- `fair.Queue` has the lines, and what each caller holds. A caller may hold three times what is free, so there is always room for one that holds less. The gate holds cost under way, and the leader bytes of the backlog's spare room.
- The window is half as much again as the best rate of the last two seconds times a target, which is one and a half bases and 8 ms. Nodes probe for the base at the same second of the wall clock. Apart, each would take the others' queue for the base.
- The 8 ms became 10, and holds only while callers differ. The leader tells the nodes whether they do. One caller alone, or a crowd of equals, has 100 ms.
- Half as much again as the rate that was lately served with ease always passes, up to 400 ms of it. So a slow link, a slow sync or a failover is not made worse.
- Package `client` has the same gate beyond 512 writes, and refuses most of a flood itself once the nodes have refused 5,000.
- An overload is still told from a burst by a queue that goes on growing. But the queue is now ours, so it can be cut afterwards, and the trials of 670 are gone.
- A compare of a large range is scanned beside the log. Only the keys that have changed since are compared again.

## Wrong guesses

Most were found with the gate before a model of a cluster, in `gate_test.go`. That model has no batches and no jitter, and so missed the three worst.

- **That a short queue costs no throughput.** Work for each write falls as batches grow. With 3,000 callers and a window of 8 ms, three cores served 22,000 to 27,000 a second against 32,000 to 41,000, and nine cores 27,000 to 36,000 against 54,000 to 61,000. Hence the two slacks.
- **That a full window means too much load.** On nine machines with jittery links, writes well within the capacity waited 300 ms at the gate for a commit of 60 ms. Hence the habit.
- **That three slow slices show a slower way.** They also show one's own queue. On one of those machines the window grew to a second of work, and callers with 2 s to wait kept it there for a minute. The base now rises only by writes that had nothing before them.
- That prefetching keys in the order of arrival was close enough. Crowded lines are served from both ends, so most writes were decided unfetched, and the leader's step cost 27% more.
- That a floor under the rate was harmless. On a cluster of 1,000 writes a second the floor made a queue, the queue was taken for the base, and the window grew to 10 s of work.
- That a period in which the queue had once been empty shows the base. The first second of a flood is such a period.
- That growth by half in each round trip is quick enough. With commits of 500 ms an honest load was found to be an overload first. The window now doubles while the writes that pass meet no queue.
- That room for those who hold less is enough. When the window shrank below what was stuck behind a full backlog, nobody got in. Stuck writes now count only against their own caller.
- That the leader's own writes stood in its line while the backlog was full. They waited outside, and all came first when there was room.
- That a spare sixteenth of the backlog would be there. One large entry that fills the backlog can overshoot by as much, so the spare room begins where that ends.

## The figures

All are from a shared machine of 32 cores whose load was between 60 and 300, so only large differences mean anything. The modest client's times are in ms, with three nodes on three cores.
"Before" is the outside test that showed the problem, on a quieter machine, unless the row says that it was run again.

| beside | before: median, p99 | after | which change |
|---|---|---|---|
| 3,000 writers, run again | 50, 344; 62, 277 | 14, 56; 13, 57 | the narrow window |
| a flood of 120,000 a second, run again | 102, 1,948, and a fifth refused | 43, 420, and none refused | the lines |
| 2,000 callers comparing a prefix | p99 3,000 | 26, 204 with the lines alone; 4, 245 with the scan | |
| 1,000 callers of short lists, run again | 234, 838 | 17, 70, for a quarter fewer lists | a turn that lasts until the list is encoded |
| a hot key of 512 KiB | 1,000, 3,000 | 5, 72, on twelve cores | the spare room |
| ten times the capacity, on one core, run again | 658, 3,721; 633, 4,139; a quarter refused | 466, 3,232; 508, 1,166; none refused | |

At ten times, 3,900 and 4,500 a second were confirmed before, and 4,200 and 3,400 after, of a capacity of 11,000 to 14,000. So **the goal of four fifths is missed, and nothing was gained there.** It needs a refusal to cost a fortieth of a write.
A refusal no longer scans its own error's text, allocates a call or encodes its headers, which were about a quarter of it by the profile. That was not timed by itself.
`bench overload --times 10` gave 26% and a takeover with its lean client, and 11% through a proxy, but its generator lagged by 15 and 53 s.

With one caller alone, the gate and the leader's line are about 1.5% of the leader's profile, and a step costs what it did. Rates by turns were too noisy to tell 3%: 79,000, 69,000 and 25,000 before, and 56,000, 63,000 and 28,000 after. The first two of those were before the prefetching was mended.

A process on package `client` that was offered more than it could send confirmed 9 writes a second, and left most of the rest in doubt. With a gate of its own it confirmed 2,600 and 1,800.

## What is left

- **A deletion of 500,000 keys** holds up all writes for about 0.9 s: 0.25 to decide, 0.13 to encode, 0.2 to apply, and 0.07 and 0.2 to decode and apply at a follower, one after another. Deciding beside the log would leave 0.6. To reach 0.25 an entry must name the range and not its keys.
- **Large values.** The base of a write of 1 MB includes its own work, so several are let in at each node, and a modest client's median is 100 ms.
- **A node's window goes by its own rate,** so nodes do not converge quickly on equal shares of one caller's bulk load.
- **Streams that are never read at a proxy** (N20), **watchers behind a starved proxy** (N35, which still showed) and **a crowd of package clients** (X6) are open. None is about writes that wait, and the first and last were not run again.
- The three tests that flood a node or a proxy from its own process are skipped under the race detector. There, on a busy machine, a further write was often not refused within a minute. The flood itself slowed to a tenth, but the cause was not proved.
- The whole matrix was run only direct and without users. Its four short cases passed through a proxy, with users too, and through package `client` with users.
