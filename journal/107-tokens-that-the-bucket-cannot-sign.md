# Tokens that the bucket cannot sign, and that use keeps alive

Decided on 2027-01-05: each process signs tokens with its own Ed25519 key, and the log holds digests of the public keys and of the tokens that are in use. Stands.

[Tokens were signed](85-who-is-calling.md) with a secret in the replicated state, so whoever could read the bucket could be root for a hundred years.
And use did not extend one: with `--auth-token-ttl 5`, python3-etcd3 writing five times a second was locked out after 5.4 s. A token must
still work on every node, after its signer has died, and after every node has been rebuilt from the bucket.

## The options

Only the last was built.

| | why not |
|---|---|
| a shared key from a flag or a file | Every cluster with users needs set-up, and one without it is open. |
| a shared key that nodes pass to each other | It is lost when all nodes stop, and with it every token. |
| random tokens, each logged as a digest | etcd's Go client signs in for each stream, so a failover of 50,000 watchers would be as many records, and sign-in would stop whenever writes do. |
| a key for each process | Checking a signature is slow, so it needs a cache. |

To extend tokens, one record for each user would have been small, but a stolen token would then live as long as its user was busy. So a
record is for one token. A token gets a tenth more than its TTL, and is logged again only when a use finds less than the TTL left. The many that the Go
client uses once are never logged. Keys and tokens share one table, since both are a digest with an expiry.

## What it costs

    go test ./internal/kv/auth -run - -bench Fleet -cpu 1
    go test ./internal/server/etcdapi -run - -bench CompareAndSet -cpu 1 -count 3

On a machine with a load of over 100, signing took 16 µs, a node's first sight of a token 36 µs, and parsing and hashing a known one 0.33 µs.
(Page 85 has 1.4 µs for the old kind, every time.) A compare-and-set over loopback took 47 to 57 µs and 158 allocations without users, and 61 to 77 µs
and 174 with a token. Without users nothing was added to a call.

The same python3-etcd3 client now wrote for 25 s, apart from the second in which its node was killed and rebuilt, and was refused after six idle seconds.

## Living with older builds

Older nodes cannot read the new tokens, and the old kind cannot be told from a forgery. If each build issued its own, a client that goes round
two nodes would sign in on one and be refused by the other, in step. So while a node has a stream to an older one, it issues and accepts the
old kind. That gives nothing away, since the older node accepts forgeries anyway. It depends on who is running and not on anything stored, so a
bucket that an older build wrote is safe from the moment that only new nodes serve it.

The records could have been a new kind of effect, but an older node that came back would stop at it, and going back would be impossible. They are
written as a user who cannot sign in instead, which is ugly, and is confined to `auth/encoding.go`. An older node keeps only the last such
edit in its snapshots, so each node logs its key again once the older ones have gone.

    go test ./test/faults -run Token -older /path/to/the/older/cairn

That test passed at first, and later failed with one new node refusing the old kind for good. I had kept the set of open streams from the
transport's `Up` and `Down`. But `Down` also reports the stream *from* a peer, and no `Up` follows when that is mended. The node now asks the
transport each time. With the test unchanged, 3 runs of 9 failed before that, and none of 16 after.

## What was given up

A read-only node cannot log its key, so its tokens are good only there. Anything else would let whoever reads the bucket make a token, since
that is all that such a node does. A use is logged in the background, so if a token is used in the last moments of its life on a node that
then dies at once, it expires elsewhere.
