# Knowing who is calling

Its paragraph on tokens is superseded by [107](107-tokens-that-the-bucket-cannot-sign.md). The rest stands.

etcd puts the user in each Raft request, and every node checks it on applying. Here entries hold effects, so the leader
alone checks, and the node that the client asked builds the response. That split, and request ids, open holes that etcd
doesn't have. The options below were weighed on paper; only the chosen ones were built.

**Checking only at the leader is not enough.** A known id gets its first verdict without a look at the command, and the
response is built from the copy at hand. So a user could put their own key, then repeat that id with a transaction that
reads anything. Checking before the lookup is no cure: a write that was applied, and is repeated across a failover after
its right was revoked, would be told "permission denied". `AuthEnable` always does that to its own sender. So the leader
looks the id up first, and the asked node checks too: before sending, and again afterwards if the users have changed.

**Whose id is it?** Hashing the user into the nonce needs no change of format, but a write that was sent just before
`auth enable`, and repeated with a token, would be applied twice. So a receipt has an owner, in four bytes that were
padding in memory, and those without one are everyone's.

**Tokens.** etcd logs each sign-in and keeps the tokens in memory. A signed token costs no entry, and survives a rebuild
from the bucket. The signature covers the password's hash, so a new password ends old tokens with no list to keep. The
price is that use can't extend a token's life, hence a default of a day.

etcd's Go client signs in for each new stream, so a node remembers a digest of each password that bcrypt has accepted.
That doesn't help on a node that the client is new to. A digest inside the token would, but would let a stolen token be
used to try passwords at full speed. Fleets should use certificates; a failover of thousands of password users has not
been measured.

**Ending a watch.** Canceling just that watch looks right, but the Go client closes its channel with no error. And
`auth enable` would kill every watch of a client that has a password and no token yet. Ending the stream as
`Unavailable` makes the client sign in and resume, and the refusal of a new watch it does report.

## What it costs

    go test ./internal/kv/auth -run - -bench Fleet -cpu 1
    go test ./internal/server/etcdapi -run - -bench CompareAndSet -cpu 1

With 12,000 users and roles, on a busy machine: a permission 0.13 µs and no allocation, a token 1.4 µs, and a change
12 µs and 7 KB, since the tables are copied a 128th at a time. A compare-and-set over loopback, client included:

| | allocations | bytes | µs, in five runs |
|---|---|---|---|
| before limits and users (e7b7b29) | 190 | 14,356 | 52 to 69 |
| authentication off | 190 | 14,356 | 55 to 85 |
| with a token | 211 | 16,601 | 59 to 85 |

The machine's load was over 100, so those times tell nothing. A profile of the second row does: the new code has about
1% of the samples, nearly all of it [the limits](86-what-a-client-may-hold.md).

## Wrong guesses

- I took etcd to permit a range that ends before it starts whenever it permits the first key. The differential test
  disagreed at request 919: it depends on the shape of etcd's interval tree. That test now draws no such range.
- Retention compacts through the same path as a client. With the check in place it would have stopped, for want of
  root, the moment authentication came on. It now goes as `auth.Node`, and `test/e2e` waits for it.
