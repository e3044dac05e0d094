# The line of succession

Decision: behind `--succession`, off by default, the head awards the next 99 epochs to its voters, and the leader opens and shuts the line by its Appends alone. 2027-01-08. Stands.

## The problem

One failure was left in which etcd goes on and Cairn did not: the leader's death while the bucket is out. Under Kubernetes that cost 92 s and 30,751 failed requests, with two healthy voters.
With 2 s puts a failover took 4 s. [succession.go](../internal/replication/protocol/succession.go) has the rules that we ended with.

## The options

An earlier proposal had a model of its own, and was written before the outage lease, the spill and zones. We kept its trade and its award, and changed the rest.

| question | the proposal | what we built, and why |
|---|---|---|
| Where is the line's state? | In rosters, which are log entries | In each voter's memory. A vote belongs to an incarnation, so nothing need outlive one. The log's format, the store and the changes of voters stay as they were. |
| May voters change while it is open? | Yes, with every roster in force | No. The leader shuts the line, changes them as ever, and opens it. That leaves a window of about three trips to the bucket after each restart, and removes the rules on retiring rosters. |
| What is an epoch? | A term and a turn | A plain number. A bid jumps over the award, and the counter jumps as far, so the check of marks needed one line, for disks. |
| A head that is put back | A twin of the head | Today's announcements. An award is made only by puts that were announced anyway, and by one that changes the outage lease. |
| The heir's deadline | Open | Each Ack carries a clock reading, and the leader answers in that clock. |

Our own first draft put "open" in the head. That cannot work for `auto`: an outage gives no notice, so the put that would open the line never lands.

Heirs could also have been elected, one vote an epoch. A rotation needs no record of votes, and two candidates cannot split them.
We tried on paper to let each claim renew the award, so that turns never run out. A claim is not announced before its heir serves, so a bid from the head before it could have taken a turn's epoch. Awards are renewed with the voters instead.

## What the checks found

- **The model** has three voters. Its widest searches (`-deep`) have 11 million states, and it catches its 11 planted mistakes. At first it missed two: each Append brought the whole log, and no disk was ever old.
- **With the setting off,** 3,000 seeds (plain, with zones, and with heads put back) ran event for event as before the change, given the old encoding of messages. Three rare messages are a byte or two longer.
- **The first 13,500 seeds** with it on broke no promise of safety, and nine failed.
  - Seven had four voters in two zones. The line opened, as one voter could be spared, and the loss of a zone then stranded a leader that goes on today. The line now stays shut where one zone's loss leaves no quorum.
  - Two were the simulation's own error. It dated a put by counter and epoch, and a claim that loses to another heir's is made again with both the same. It now dates the second anew.
- Then 20,000 seeds passed.
- **Planted mistakes:** seeds or the first stories caught 12 of 16. Three needed scripted races: opening before a quorum has what a put in doubt names, changing voters under an open line, and a bid that seals no turn.
  The fourth showed that a stranded leader's stepping down is not needed for liveness, since it ails and hands over anyway. It stays, because it tells clients sooner.
- **By reading** we found that a deposed leader's last head could vouch, as `flushed`, for a time at which its heir had confirmed writes. A restore to that time would have lacked them in silence. And etcd's alert on leader changes would have counted each bid as 100, so the head counts the epochs that were skipped.

### Real processes

All of these ran on a machine with about three times as much work as cores.

**Two heirs could duel.** Under the race detector, with five clusters on four cores, `TestHeirsServeThroughAnOutageInWhichTwoLeadersFail` failed. A round trip outlasted the better candidate's head start, so both asked for seals.
Each answer came with a request for a later turn, which cancelled the attempt that it answered. They used 75 turns in 5 s. That was a whole lease without a quorum, so writes then waited for the bucket. Nothing was lost.
The seeds had missed it, since they ask for service only once the bucket is back. An heir that loses its turn now stands back, and `TestTwoHeirsOnASlowLinkDoNotUseUpTheTurns` fails without that.
The test of real processes then passed, with three clusters on those cores and not five, and so did 5,000 fresh seeds.

Four runs of the promise check came before that fix:

| setting | faults | verdict |
|---|---|---|
| `always`, seed 701 | 25, of leaders, the bucket and the head; 35 heirs | `lost-head` broken once, and every other rule kept |
| `auto` with `--lease 5s` and `--churn`, seed 702 | the same; the line opened 14 times, with 14 heirs | the same |
| `always`, seed 703 | 10: recoveries, rebuilds, restores and read-only nodes | passed |
| `always` and `--trust-disks`, five nodes in zones behind proxies, seed 704 | 9 | passed |

Both breaks were known issue R1, in *head-put-back-at-once*: the old leader put the head once more, and confirmed nothing by it. The default setting broke the rule in one round of three of that fault.

| longest gap between confirmed writes, seconds; one run at 200 actions a second | `always` | `auto` |
|---|---|---|
| leader killed; paused | 0.10; 0.25 | 0.41; 0.47 |
| with slow puts: killed; paused | 0.05; 0.22 | 0.06; 0.23 |
| in an outage: killed; destroyed in silence | 0.08; 0.28 | 0.08; 0.40 |

With five nodes, a leader destroyed in an outage cost 1.3 s and one paused with slow puts 0.54 s. We did not find out whether the busy machine explains that.
**The p99 to the last watcher at full size has not been measured.** This does it, though its count of needless takeovers goes by epochs and so means nothing here:

    go run ./bench failover --calm 0 --rounds 3 --cairn-flag=--succession=always --faults kill,pause,pause-slow-puts,kill-outage,pause-outage

Two planted mistakes of the default protocol were reworded for the new argument of `seal`, and the simulation's check that the counter rises by one now allows for the jump.

## The trade

Seconds without a confirmed write, as the median (and worst) of ten simulated runs of three nodes with the shipped settings. A request to the bucket takes 100 ms, and a slow put 2 s more.
The bucket is in its state from 10 s before the fault, and both last 30 s from then. The load's own gaps reach 0.08 s, so that figure means that nothing showed. `go test ./test/sim -run EachSettingOf -trade -v` prints it.

| bucket | fault | off | auto | always |
|---|---|---|---|---|
| well | leader silent | 0.38 (0.42) | 0.40 (0.41) | 0.21 (0.21) |
| well | leader killed | 0.18 (0.21) | 0.19 (0.20) | 0.08 (0.10) |
| well | leader cut off | 0.39 (0.50) | 0.38 (0.41) | 0.21 (0.21) |
| well | follower silent | 0.08 (0.11) | 0.08 (0.10) | 0.09 (0.11) |
| well | both followers silent | 0.76 (0.84) | 0.75 (0.79) | 31.45 (31.54) |
| slow | leader silent | 3.94 (4.53) | 0.21 (0.23) | 0.21 (0.22) |
| slow | leader killed | 3.04 (4.38) | 0.08 (0.10) | 0.09 (0.10) |
| slow | leader cut off | 4.23 (4.94) | 0.21 (0.23) | 0.21 (0.21) |
| slow | follower silent | 0.08 (0.10) | 0.08 (0.09) | 0.08 (0.09) |
| slow | both followers silent | 7.80 (9.25) | 31.08 (31.32) | 31.03 (31.13) |
| down | leader silent | 30.60 (30.88) | 0.21 (0.22) | 0.21 (0.21) |
| down | leader killed | 31.00 (32.73) | 0.08 (0.09) | 0.08 (0.13) |
| down | leader cut off | 31.74 (32.68) | 0.21 (0.22) | 0.21 (0.22) |
| down | follower silent | 0.08 (0.11) | 0.09 (0.10) | 0.08 (0.11) |
| down | both followers silent | 31.94 (33.01) | 32.32 (32.49) | 31.26 (32.28) |
| | **one of each** | 146 | 66 | 96 |
| | **those of one node** | 105.7 | 2.2 | 1.8 |

`auto` loses in one row, where both followers fail while the bucket is slow. `always` gains 0.1 to 0.2 s a failover over it, and loses the whole of any fault that takes both followers at once.
So it pays only if leaders fail some hundreds of times as often as that, or if the short failover is itself the goal.

The line costs 545 lines of the product, comments included, and 1043 of tests.

## What it leaves

- If the head is lost while an heir has yet to claim it, and the old leader saves a log with a tail that was never confirmed, `cairn recover` sees two branches and asks the operator to choose. It does not know of the award. [737](737-a-check-of-the-line.md) mended that.
- Leaders that keep stalling can use up the turns within one outage, where with the setting off the first would have stayed.
- `embed` has no field for the setting.
