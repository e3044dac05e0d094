# An identity that a copy of the bucket lacks

## The problem

[X10](bugs/bug-X3-not-the-current-cluster.md): all that was in a bucket was in its copy. Clients guessed which nodes were kin from the leaders that they named, and proved
a copy with a pair of linearizable reads. A known test showed three ways in which the guess was wrong, it could stall a client for 15 s where there was no copy,
and a stock client had no defence at all.

## Options

These were weighed by the cases that they catch. None was timed.

| what tells the copy | another prefix | same name, another store | many endpoints, no step | |
|---|---|---|---|---|
| A token in each node's configuration | no | no | yes | A drill copies the configuration too. |
| A list of allowed URLs, with endpoints | yes | only if the endpoint differs | no | |
| The bucket's name and prefix | yes | no | yes | |
| An object's ETag | no | no | yes | On S3 it is a hash of the content. |
| A version id or generation | yes | mostly | yes | It differs for each backend, and S3 has one only with versioning. |
| The time that a listing shows | unless times are kept | unless times are kept | yes | Replication and `cp -a` keep times. |
| **Name, prefix and time** | yes | unless times are kept | yes | Chosen. Every backend's `List` already has it. |

The check is the node's, so stock clients are covered. It costs a get and a list at each start, and the leader the same every three leases.

## Decisions

- **Two objects, outside the head.** An object cannot hold its own time, and the head is replaced every second. The protocol is unchanged, and adopting cannot hide a rollback.
  The anchor is put if absent under a fresh name, so a late repeat cannot change its time.
- **The identity is not the cluster's id.** That is in every object's name and in users' `--cluster-id`. Also, two copies of a v0.2.0 bucket must end up different.
- **A prefix that is put back is a copy.** Nothing in it differs from one at another store. The head is checked first, so nodes save their logs as before.
- **`recover` does not adopt.** My first plan had it do so, to save a step after a backup is put back. But recovering a copy is just what a drill does, and stock clients would have been exposed again.
- **`recover` refuses a copy whose head is sound.** I missed this until two tests of `test/recovery` failed: after a prefix was put back, a survivor waited for adoption and did not answer, so its log was left out.
- **Records say that there was an identity.** Otherwise a copy without `identity/` would pass for a bucket of v0.2.0.
- **The leader mends it, and `adopt` refuses while the head moves.** Otherwise encrypting a bucket anew would keep every node from restarting, and the advice to adopt would split
  a running cluster's clients. The leader first waits for two more of its heads, lest its endpoint now lead to a stale copy.
- **A client follows a recovery at once.** With the same identity it is no drill. The rule for a client that is starting stays, since that has no identity to go by.
- **`CheckLineage` stays.** I expected to delete it. But a move keeps the disks, which may hold confirmed writes, so a disk cannot be tied to an identity, and
  only the history shows that it has run on the other branch.

[471](471-adopting-closes-the-original.md) has `adopt` close the original. What remains is in [the guide](../docs/operate/recovery.md#what-cannot-be-noticed).

## Tests

`internal/failover/branch_test.go` went with the guesswork, as did the tests of stores' names, of when a recovery is followed, of the proxy's `holder`, and of `s3.Fingerprint`.
`internal/failover/copy_test.go` checks their claims for a copy at any epoch with any number of addresses. `internal/storage/archive/identity_test.go` has each kind of copy.
`test/e2e/impostor_test.go` and `adopt_test.go` use real processes, with other endpoints, a move and the mending. `test/recovery/backup_test.go` puts a whole prefix back.
