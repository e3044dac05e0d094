# Renewal without a restart

## Peers

An outside check renewed the peers' certificates on disk, waited for the old ones to expire, and restarted a follower. It was not back after 40 s:
the others still showed what they had read at the start. Reading the files again is not enough. The operator's key was also the one published
in the bucket, and a renewal may change the key.

| option | verdict |
|---|---|
| Publish the record again when the key changes. | Peers could not reconnect between the renewal and the put, or at all while the bucket is down. |
| With a CA, stop checking the published key. | Any certificate of the CA could then pose as any node or incarnation. |
| Always publish the process's own key, and sign it with the operator's in each handshake. | Chosen. The bucket and the protocol see no renewal. |

It adds one Ed25519 signature and one check to a handshake. One type, `certs.Followed`, now reads the files of the client port, the peers and both sides of a proxy.

## The bucket

By its source, the SDK reads a shared credentials file once, and renews web identity and instance roles only after they expire, inside a request.

| option | verdict |
|---|---|
| The SDK's `ExpiryWindow`. | It only moves the expiry: a request still waits, and fails if STS is down though the old credentials are good. |
| Start a renewal from a request that finds one due. | The first plan. A follower may make no request for a long time, and its next is its bid for the lease. |
| A timer at half of the time left, which loads the SDK's configuration anew. | Chosen. It covers every source with no code for each. |

This does not share `certs.Followed`, because only the SDK knows which files and services it reads. Loading anew has one trap: while a file is empty,
the chain goes on to the machine's role. So a renewal must come from the same kind of source as the first. A renewal that fails early is not logged, since package `s3` has no logger.

A wrong guess: that `AWS_ENDPOINT_URL` would point the test's STS calls at its mock. The SDK builds that client before it reads the variable, and tried
the real host's name. `AWS_ENDPOINT_URL_STS` does it. Nothing here has been run against AWS.
