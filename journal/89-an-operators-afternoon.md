# An operator's afternoon

Someone who had written none of it followed the README and the guides to the letter, with the real binary and `etcdctl`,
on three network namespaces. Every feature had passing tests. This is what they had missed.

| what happened | why no test saw it | now |
|---|---|---|
| After the README's command, `cairn status` said that no node answered and none led. | Its HTTP port defaults to loopback, and so does every test. | The command has `--http-listen`, and the table says when that is the reason. |
| `etcdutl snapshot restore --bump-revision`, which the guide recommends, bumped too little. It counts from the newest key, not from the store's revision, so after a `cairn restore` it would have done nothing, and etcd would have used revisions again. | The bump was tested only on the way in. The clue was `etcdutl snapshot status` showing revision 2 for a store at 8. | The file ends in a version with no key, as `etcdutl`'s own do. |
| A second process was started under a running node's name, and stopped again. The first stayed locked out until it next wrote its record, which it does at doubling intervals: weeks, for an old process. Meanwhile its log advised `cairn recover`. | Only a late put by a node's previous process was simulated, and that lands early in its life. | A node without a leader that finds another's record takes its name back, and says so. |
| `cairn restore --time` with the wrong year made an empty cluster, and reported success. | It is, strictly, the state at that time. | It is refused, and a restore prints its count of keys and their time. |
| No guide said how to use `cairn restore`, or what becomes of etcd's flags. `--backlog-bytes 1GiB` was a parse error. `cairn recover` stayed in the status table for ever. | | Mended. |

## Lock and Election

etcd builds these two services on its own client, inside the server. Linking that would have brought in the server, and
needed an adapter to carry the caller's identity. They are instead some 250 lines on our own reads, writes and hub, with the
same keys as the clients' recipes, and only the generated messages are etcd's.

One thing is different on purpose. A waiter that gives up deletes its key. If its client has meanwhile tried again on another
node, with the same lease, and got the lock, that deletion would free a lock that somebody believes they hold. So every call
puts the key, and deletes it only if nobody has put it since. That first rule was not enough, since the stale call's put may be the later one: a
call that did not create the key also leaves it if it is first in the queue. We read this race in etcd's code, and did not try to provoke it there.

## What was run for the first time

[deploy/](../deploy) says how far the unit, the image and the manifests were run. None needed a change.

A rolling upgrade and downgrade under load passed at the first try, even from v0.1.0. That was too good, since users had been added
to the wire format since then, and it was luck. A follower signed its renewals of key leases as the node itself, which a leader of v0.1.0
cannot read; it dropped them, they were repeated until the lead passed to a newer node, and in a quick upgrade no lease ran out. A
story that holds the leader still failed at once. A node now signs only when authentication is on. Likewise every snapshot had a
version that v0.1.0 refuses, though only users need it; and `cairn verify` compared snapshots byte for byte with what it would have
written itself, so it called another build's damaged. The rule now: write the oldest version that can say it.

    go test ./test/faults -run 'Upgrade|Build' -older PATH
