*Logged renewals and their margins are replaced by [455](455-renewals-leave-the-log.md).*

# Key leases expire by a replicated clock

**The problem.** A key lease must never expire early, or a live machine is declared dead. And failovers must not
keep it alive for ever, or a dead machine keeps its tasks. Nodes' clocks can't be compared.

**Options.** Only the last was built; the others each break one of the two rules on paper.

1. Expiry in the leader's memory, reset at a takeover, as etcd does by default. Renewals cost nothing, but a
   lease outlives any run of failovers that are closer together than its TTL.
2. A wall-clock deadline in the log. A successor whose clock is ahead expires it early. And an outage longer than
   the TTL, in which nobody could renew, would expire every lease at once.
3. A clock in the log. Each entry is stamped with the time that the cluster has spent with a leader, and a new
   leader resumes from the last stamp. It can only run slow, so nothing expires early. Grants and renewals are
   logged, with an expiry on that clock.

**The price of 3 is entries.** Each node gathers its clients' keep-alives and has one renewal in flight. Deciding
and applying a renewal of 100 of 12,000 leases takes 0.22 ms (`go test ./internal/kv/store -run xx -bench Renew -cpu 4`).
So 12,000 leases renewed every 3 seconds hold the node's lock about 1% of the time.

**When to log the clock.** A failover forgets the time since the last entry, so an idle cluster with leases must
log ticks, and each flush costs bucket requests. No fixed interval works: a second keeps an idle cluster writing
all day, and with a minute, leaders that last 50 seconds never age a lease. The interval is half of the lesser
of the leader's tenure and the time left to the next expiry, between 0.25 s and a minute. The tests pin the results:

| an idle hour with | ticks |
|---|---|
| no leases | 0 |
| one lease of a day, under a leader of an hour's standing | 60 |
| a 15 s lease renewed every 5 s | 0 beyond its renewals |

With leaders that each last 0.5 s to 100 s, a lease lives more than its TTL and at most twice that, in time with
a leader (`TestFailoversNeitherHastenNorPreventExpiry`). Leaders that last under 0.25 s and log nothing would not age it.

**Many at once.** `Housekeep` expires one lease per entry, as etcd gives each its own revision, so the caller can
interleave client writes. A lease with more keys than fit in an entry is marked dead and deleted over several.
Revoking such a lease by hand is refused instead, since a client's write is never partly applied.
