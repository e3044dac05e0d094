# known-N24: a caller without credentials learns two revisions

**Open.** **Found by** [an earlier test of what a user meets](../470-breaking-the-fixes.md). With authentication on, an empty transaction gives such a caller the store's revision, and `auth status` that of the users. Neither shows a key.

**Cause.** Rights are checked for each key that a call names, and these name none.

**An attempt that was undone.** Every transaction was made to take a user. etcd answers an empty one, so `TestCairnLetsInWhomEtcdDoes` failed, and nothing was hidden: `auth status`, which etcd 3.7 opened to anyone,
and the header of a refused watch have the revision too. A zero in either would be a wrong answer, and a refusal would break programs that ask whether to sign in.
The HTTP port shows the store's revision to anyone as well.

**A second look,** at a real node and a real etcd 3.4.16, both with authentication on. Each gave a stranger the store's revision in an empty transaction, in a refused watch, and as `etcd_debugging_mvcc_current_revision` in `/metrics` on the client port.
So it stays known unless the metrics take a user too, which would break the scrapers that are set up for etcd. No code was changed.

That callers on loopback are trusted while authentication is off stays as it is, since etcd's users rely on it.

**Test.** `TestACallerWithoutCredentialsLearnsNoRevision` is expected to fail.

## A whole attempt at the API

[This patch](bug-known-N24-no-revision-for-strangers.patch) makes every transaction take a user, and gives a stranger zeros in `auth status` and in the header of a refused watch. The marked test passed with it.
`TestCairnLetsInWhomEtcdDoes` failed at its 457th request, where etcd 3.7.4 told a stranger revision 70. So the patch breaks promise 17, and would still hide nothing: `/metrics` on the client port has the revision, and is documented to take no user.

So a server can close this, but only by departing from etcd in three responses and by breaking the scrapers that are set up for etcd. It was not kept. What leaks is two counters, and never a key, a value or a name.
To keep them from strangers, require client certificates with `--client-cert-auth`, and keep the HTTP port private.

## Second reading

**The attempt is fairly reported, but it is no proof.** A node can tell a stranger from a user, and the patch shows that. Promise 17 allows differences that are listed, and `/metrics` is open by a documented choice.
So this is a decision to do as etcd does, and a sound one: the cure breaks scrapers and clients, and the leak is two counters. It stays among Cairn's own open bugs. It is not one that no program could notice, nor another program's.
