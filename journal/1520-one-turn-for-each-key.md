# One turn for each key

Decision: the node whose attempt has won tells its next loser, and the others tell theirs only while they can spare the attempts. A node's patience follows the rounds that it sees. A loser takes no room in a proxy's gate. 2027-01-10.

Directly, the goal is met for 100 and 10,000 hot keys, and just missed for 10. **Through a proxy on a busy machine it is missed,** and known issue 102 stays open for that.

## The problem

After a pause, [the retries on hot keys sustained themselves](bugs/bug-unshown-N6-hot-keys-do-not-drain.md), in spite of [the losers' line](1110-no-collapse-after-a-stall.md). The line did not end it for three reasons.

1. Every node told a loser at every change, so three nodes made up to three attempts for one win.
2. A node's patience was three times its own attempt. A busy client takes much longer than that to come back, so the node told four times as many, which made the client busier.
3. Behind a proxy, or package `client`, a waiting loser kept its room in the gate, and all other writes waited for it. Its copy's limit also had it told after a second, only to lose again.

## What was tried

| change | by itself | kept |
|---|---|---|
| Only the winner's node tells a loser, and the others one in 16 changes. Patience follows the rounds. | At 6,000 writes a second, half on 200 keys: 2.0 attempts for each write and drained in 3 s, against 5.9 and not in 14 s. | not the one in 16 |
| A contested key's writes leave the proxy's gate as they pass, and get longer copies. A waiting loser drops its value. | Not timed alone. | yes |
| A node tells a loser at every change while rounds take under 10 ms, and up to 250 a second otherwise. | With 30 callers at the leader and 5 at each follower, a follower's update had a p99 of 0.3 to 0.4 s, against 2.9 to 6.2 s, and 0.4 s in v0.5.0. | yes |
| One more loser at each change while rounds are quick. | No gain for losers that do not retry, and a tenth fewer wins for those that do, in one run each. | no |
| A line that has found its key quiet keeps the turn until an attempt comes to its node. | In the package's model, with clients that move between three nodes, the worst of 160 contests took 1.13 times the least, against 1.29. | yes |

**The wrong guess was that one turn in the whole cluster is always best.** An independent test found that it starved the callers of the other nodes, and that losers who never try again waited for the whole 3 s although writes took 5 ms.
A second reader found that the same change had loosened a test's limit on a key's time from 1.10 to 1.25; the limit is back. What swamps a cluster is the spare attempts of all keys together, so those are now what is bounded.

## The figures

Three nodes, the bucket's emulator, [the load](../bench/README.md#hotkeys) and any proxy shared five cores of a busy machine, with their files in memory. The load was 3,000 updates a second of 7 KB. All nodes were paused for 3 s.
The time is from then until under 150 updates wait; "no" means not within 10 s. The builds ran alternately. The control has no hot keys, so it shows what the spare capacity needs. The goal is twice that.

| hot keys, and updates a second of each | this build, s | v0.5.0, s | this build through a proxy, s | v0.5.0 through a proxy, s | etcd |
|---|---|---|---|---|---|
| none | 1.3, 1.2, 1.1 | 1.3, 1.3, 1.1 | 2.1, 1.4, 3.0 | 2.4, 1.6, 1.8 | no |
| 10 at 50 | 2.8, 1.7, 2.4 | 2.9, 1.7, 2.1 | no, 4.3, no | no, 5.6, no | no |
| 100 at 15 | 2.1, 1.3, 2.2 | 4.0, 1.9, 6.0 | 5.4, 4.3, no | no, no, no | no |
| 10,000 at 0.3 | 1.4, 1.0, 1.4 | 1.4, 1.0, 1.4 | 3.4, 2.7, 6.5 | 2.7, 2.2, 5.1 | no |

- With 100 keys a write took 1.7 attempts, against 2.4 to 3.4 in v0.5.0. Each key's wins formed one chain in every run that drained.
- etcd ran once for each row. It carried the calm load only with no hot keys or 10,000, and after the pause it confirmed 950 to 2,100 a second. So this load is too near its capacity to compare the two designs.
- While 100 keys drained, a write to another key took 14 to 20 ms at the median, against 25 to 53 in v0.5.0. Through a proxy it took about 30 ms in the two runs that drained, against over a second.
- In the direct runs no loss took over 2.1 s. That no call is held twice follows from `submitAmongRivals` and `endAside`; the load cannot see it.
- Earlier runs, with the files on a busy disk and on the builds along the way, were worse. Directly, 10 keys took 2.6 to 8.3 s, and 100 took 2.4 to 3.0 s. Through a proxy, 10 keys drained in one run of two, and 100 in two of five.
  Ten keys at 150 a second each, with a round trip of 7 ms, fell behind even before the pause.

A calm race of two writers took 2.55, 2.67 and 2.86 ms at the median, against 2.48, 2.56 and 2.77 in v0.5.0, side by side. Two writes in a row, with no loser, were also 3 to 6% slower, so the lines are not the cause. That difference has not been traced.

## What it costs

- Through a proxy, 10,000 keys that are barely contested drained about a quarter more slowly than in v0.5.0, in all three runs. The cause has not been traced.
- With slow writes and 60 keys, losers that do not try again waited 2 s at the median, against 0.6 s, though 35% more won. That is one run of the independent test.
- A lone hot key gets as many spare attempts as in v0.5.0. Its test allows 8 for each write, where the first change alone kept under 2.75.

## What stands in the way

**A key takes one write in a round trip.** Ten keys have 150 updates each to make up, and a win took 4 to 6 ms directly and 6 to 10 ms through a proxy, while 50 more arrive each second. No order of answers shortens that.

**Refusals sustain themselves.** In the proxy's runs that collapsed, 120,000 to 270,000 attempts failed. Those that were sampled, in a run that recovered, were refused as too many. The load sends each again after 100 ms, with its value, and the five cores then confirm 450 to 2,300 a second. Which gate refuses first has not been traced.
