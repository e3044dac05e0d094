# W4: one slow client held back other clients' watches for ever

**How it showed.** A fast client whose network had stalled twice went on at the speed of another, which read 1.5 MB of 4 MB a second, until compaction ended both.
Two such slow clients kept a third watcher from further back waiting with no events at all.

**Cause.** A pass waits for any client that keeps its pace, and ends only when it reaches the present. With a client whose events come faster than it reads, it never ends.

**Fix.** There is a fourth pace, `trailing`. Every two seconds a pass that mostly waited, and went less than 1.5 times as fast as the writes, moves the streams that it waited for to that pace. A trailing pass
moves those that it did not wait for back. So every other pass ends. A trailing watcher that finds no room is served by turns in a slow pass.

**Turned down.** Dropping the slow stream from the pass, with no new pace, cures the first case and not the second: it starts another endless pass. A new pace without the way back
only moves the trouble, since a client that stalls is waited for too.

**Tests.** `TestAWatcherThatHasStalledIsNotHeldBackByOneThatCanNeverCatchUp` and `TestAWatcherFromFurtherBackIsNotKeptWaitingByClientsThatCanNeverCatchUp`, in internal/watch. Before, the fast client was
16 and 48 s behind. Both original cases pass.

**Cost.** A client that changes its pace starts a new pass, which reads ahead again. With several such clients of different speeds, that can happen every few seconds.

**Attacked.** It broke. A client that read 1.15 or 1.35 times as fast as the writes was taken for one that cannot catch up, waited behind a slower one at each review, and fell behind for good.
Among 30 clients of mixed speeds so did most that could have caught up: the slow ones that a trailing pass had not waited for kept coming back. Moving a client only if another suffered cured the first case alone.
Now a pass is left alone if it outruns the writes by a sixteenth, and a client is judged by the time that its own responses took. One that cannot be judged, since a trailing pass has yet to reach it, is tried again
after 2, 8, 32 and then every 128 s. In eight random mixes of 30 clients, with stalls, from memory and from the bucket, every client that could catch up had done so or was gaining after five minutes, and none missed or repeated an event.
`TestAWatcherThatGainsSlowlyIsNotHeldBackByOneThatCanNeverCatchUp` and `TestWatchersThatCanCatchUpDoSoAmongManyThatCannot` fail without that.
The cost is that a fast client goes at the speed of one that gains slowly, if they share a pass: one was over a minute behind in those mixes. A failover of 50,000 watchers was not run.

## A client that gains slowly

**Fix.** A pass that mostly waited, and gains on the present at less than the speed of the writes, now branches at its review. The members that would gain twice as fast, and those that it has yet to reach, get a pass of their own,
an *offshoot*. They wait for no vacancy and board no other pass, and nobody boards theirs. An offshoot can branch in turn.

**A wrong guess.** An offshoot at first handed its watchers over as any pass does, just after it had waited for them. They had then missed too much to go live, and boarded the slow pass again. Now it goes on until it need not wait.

**Turned down,** by reasoning: a pace for each speed. Speeds are measured against the writes, so bursts would move clients to and fro, and a client that barely gains cannot afford the new passes.

**Tests.** `TestAFastWatcherIsNotHeldBackByOneThatGainsSlowly`, `TestAFastWatcherDoesNotWaitToBeReachedByOneThatGainsSlowly` and `TestWatchersThatGainAtDifferentSpeedsEachCatchUpInTheirOwnTime`. Before, their fast clients were 7, 37 and 7 s behind.

**Cost and limits.** Up to four more passes may read history at once, each with its own buffers. Clients still share a pass for the few seconds until a review, while one gains less than twice as fast as the other,
while the slower reads twice as fast as the writes, or while there are four offshoots already. A failover of 50,000 watchers was not run.

**Attacked** at 227ea6e, with real processes of 256 MiB, and it held. In seven runs, three with kills, pauses or a failing bucket, 974 watches of mixed speeds got two million events, with up to three offshoots at once.
None missed, repeated or misordered one, or got a wrong `prev_kv`, and no pass was left at the end. No node took more than 223 MiB, but for a build with the race detector, which reported nothing.
A second reader found the unmarked test as strict as before: it fails if a pass never branches, or if a branch skips or repeats a revision. No test in internal/watch fails without the limit of four offshoots.
