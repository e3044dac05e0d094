# The line of succession

Decision: behind `--succession`, off by default, the head awards the next 99 epochs to its voters, and the leader opens and shuts the line by its Appends alone. 2027-01-08. Stands.

## The problem

One failure was left in which etcd goes on and Cairn did not: the leader's death while the bucket is out. Under Kubernetes that cost 92 s and 30,751 failed requests, with two healthy voters.
With 2 s puts a failover took 4 s. [The design](../docs/design/succession.md) has the rules that we ended with.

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

Two planted mistakes of the default protocol were reworded for the new argument of `seal`, and the simulation's check that the counter rises by one now allows for the jump.

## What it leaves

- If the head is lost while an heir has yet to claim it, and the old leader saves a log with a tail that was never confirmed, `cairn recover` sees two branches and asks the operator to choose. It does not know of the award.
- `embed` has no field for the setting.
