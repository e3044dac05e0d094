# The manual keeps 25 terms, and this page keeps the rest

A review counted 99 entries in the manual's glossary, and still found words in the pages that it lacked. A reader had to learn them before any page made sense.
So [the concepts](../docs/concepts.md) now explain the 25 that a user meets, and a package's comment explains those of its code. Adding the missing words was the other
choice, and would have made the glossary longer without making a page easier.

The old glossary follows, since the journal's pages use its words. It is not kept up to date. The last column gives etcd's nearest word.

## Nodes and leadership

| term | meaning | in etcd |
|---|---|---|
| **incarnation** | One run of a node, with a random id that it draws at its start, so that it is never mistaken for an earlier run. Logs show it as `name#id`. The code's type for it is `head.Member`, and its comments say *process*. | |
| **line of succession** | With `--succession`, the voters' right to replace the leader without the bucket. It is *open* or *shut*. A voter that uses it is an *heir*. | |
| **relay** | A follower that forwards the leader's entries to others, to spare the leader's link. A zone's *inlet* is the relay for the rest of that zone. | |
| **bucket mode** | The state of a cluster whose head names no voters, because too few nodes are running or `--replicas` is 1. A write is then confirmed once the bucket has it. | |
| **seal** | A node's irrevocable promise to reject an epoch's entries. Once enough voters have sealed an epoch, its leader cannot reach a quorum. | a vote in a later term |
| **caretaker** | A leader that has stepped down, and answers linearizable reads until the next one *dismisses* it. | |
| **stall** | A pause of a process that is long enough for it to have been replaced as leader. | |
| **write fence** | The time, at most 130 ms ahead, until which a leader may send puts and deletes to the bucket. It keeps a paused leader from writing when it wakes. | |
| **deathwatch** | On Linux, a small second process (package `fastclose`) that closes a node's connections the moment that the node is killed. | |

## Writes and the log

| term | meaning | in etcd |
|---|---|---|
| **entry** | One item of the replicated log. It holds the outcome of a write and not the request, so applying it cannot fail. Only an entry that changes keys takes a revision. | Raft entry |
| **position** | An entry's epoch, index, revision and checksum, which logs show as `epoch/index@revision`. Checksums are chained, so two logs that share a position are equal up to it. | term and index |
| **effects** | The part of an entry that is not a change to a key: key leases, compaction, users, and dedup records. | |
| **record** | An entry together with the versions of the keys that it replaced. The *recent records* are the newest ones, which a node keeps in memory. | events with `prev_kv` |
| **state** | The immutable contents of the store after some entry. | the store at a revision |
| **series** | Consecutive entries that each give one existing key another value. A node keeps one state for all of them. | |
| **replica** | The pure state machine that holds a node's log and states, and carries its requests to the leader. | |
| **member**, in the code | In package `node`, the object that drives a replica. In package `watch`, a watcher in a group. In etcd's API, a node. | |
| **step** | One run of the replica over the inputs that have queued up. Steps never overlap. | one `Ready` cycle |
| **forwarder**, **proposer** | The two halves of a write in the replica. The forwarder, on the node that the client asked, sends the write to whichever node leads. The proposer, on the leader, decides it. | |
| **decide** | To evaluate a write against the leader's newest state. That gives a *result*: the revision that the write saw, whether its compares held, and any refusal. | apply, which every member does |
| **parked write** | A write that the leader has set aside while it loads a large value. It has nothing to do with a parked watcher. | |
| **staged**, **committed**, **published** | An entry is staged when it is applied out of clients' sight, committed when a quorum or the bucket holds it, and published when clients can see it. | committed, applied |
| **spill** | The part of the backlog that a node has moved to its disk, in `backlog/`, because the bucket is out. | |
| **dedup record** | What the store remembers of a request with an id, so that a repeat gets the first result. | |
| **large value** | A value of over 256 bytes. A state keeps only its size and checksum. | |

## The bucket

| term | meaning | in etcd |
|---|---|---|
| **lands**, **in doubt** | A put lands when the bucket applies it, which may be after it has returned an error. It is in doubt until its sender knows whether it landed. | |
| **guest** | With `--succession`, a node that has restarted in an outage. It serves, and has no vote. | |
| **manifest** | The part of the head that lists the chunks, indexes and snapshots. The local log has a file of the same name, which lists its segments. | |
| **tip** | The last entry that the head says the bucket holds. | |
| **layer**, **line** | An earlier snapshot to which a later one leaves its unchanged values. Snapshots take turns between two lines, which share no layer. | |
| **outline** | A snapshot without its large values, from which a restore can start. | |
| **floor** | The position of the oldest snapshot. The bucket holds every entry from there to the tip. | |
| **block** | The unit, of up to about 256 KB, in which a chunk or a snapshot is checked and read. A chunk has blocks of records and blocks of values. | |
| **index** | An immutable object that lists a run of chunks and the keys that changed in them, so that the head stays small. An entry's index is a different thing: its number in the log. | |
| **archive** | The chunks, indexes and snapshots together, and the package that reads and writes them. | |
| **maintainer** | The leader's background task that builds indexes, takes snapshots, compacts by age, looks for damage, and deletes the objects that no head names. | auto-compaction |
| **node record** | The object under `nodes/` in which a node publishes its addresses, its public key and its mark. | a member's attributes |
| **mark** | A short summary of the newest head that a node has seen, by which it notices that the head has been rolled back. | |
| **restore** | To load a state from a snapshot and the chunks after it, as every node does when it starts. `cairn restore` makes a new cluster, a *fork*, from a past moment in that way. | `etcdutl snapshot restore` |
| **saved log** | A copy of a node's log, which it uploads for `cairn recover` when it finds the head lost, or has long had no leader. | |
| **family** | A cluster and all that descend from it by restores. Each takes blocks of revisions that no other uses. | |

## Watches

| term | meaning | in etcd |
|---|---|---|
| **watcher** | The server's side of one watch: a range of keys, and a *cursor*, which is the next revision that it must be sent. | watcher |
| **hub** | The one object on a node that serves all its watches. | `watchableStore` |
| **group** | Watchers that go through the revisions together. The hub has the *live group*, and each pass has its own. | `watcherGroup` |
| **live watcher** | A watcher that is current, and gets each new revision from the hub. | synced watcher |
| **lagging watcher** | A watcher that is not live, because it is parked or in replay. | unsynced watcher |
| **outbox** | The bounded queue of responses that wait to be sent on one watch stream. | |
| **parked watcher** | A watcher that is set aside at its cursor because its outbox is full, until its client reads again. | victim |
| **replay** | Delivering past revisions, from memory or from the bucket, to watchers that are behind. | syncing watchers |
| **pass** | One read through history, shared by all the watchers in replay that are about equally far behind. Its *rate class* says how fast it expects their clients to read. | |
| **shed** | To move one client's live watchers to replay, because matching them would delay other clients' events. They miss nothing. | |
| **key index** | A node's list, in memory, of the revisions that changed each key. | `treeIndex` |
| **storm** | Very many watchers replaying at once, as after a mass reconnection. | |

## Clients and limits

| term | meaning | in etcd |
|---|---|---|
| **stock client** | etcd's own Go client, unchanged. | `clientv3` |
| **home** | A node that a pool spreads its callers over: one of its own zone or, without those, any. | |
| **gate** | Where a node's or a proxy's writes wait their turn. Its *window* is how much may be under way behind it. | |
| **pool** | The part of package `client` and of the proxy that connects to the nodes, checks that they are alive, and picks one for each call. | the client's balancer |
| **view** | What a node tells those clients about the cluster: the leader, the members, which of them are silent, and whether the node itself is ready. | |
| **attempt** | One try of a call or a stream on one node. Every attempt of a write has the same request id. | |
| **resumable stream** | A stream on which those clients have asked for checkpoints. A watch on any other stream can be resumed too, from its last event. | |
| **checkpoint**, on a stream | A progress notification that a node sends unasked to those clients, so that a quiet watch can resume from a recent revision. | |
| **client**, in a limit | Whoever a call is charged to: a user while authentication is on, and otherwise an address. | |

## Tests and benchmarks

| term | meaning | in etcd |
|---|---|---|
| **story** | A scripted sequence of failures, in the simulation or against real processes. | robustness scenario |
| **seed** | The number from which the simulation derives one whole run: the cluster, the load and the faults. | |
| **planted mistake** | A bug that is compiled into the product on purpose, to show that a test catches it. | |
| **record**, of a run | All that a fault test's clients sent and received. The command `witness` makes one against a cluster on other machines. | robustness report |
| **the fleet** | The benchmark's standard load, which models a scheduler and its machines: 600,000 keys (4 GB), 3,000 writes a second and 50,000 watchers. | |
| **floor**, in a benchmark | The time that the hardware needs for the same work with no store in the way. | |
| **relay**, in a benchmark | The benchmark's server with no log, replicas or history. | |
| **bystander** | A lightly loaded client whose latency shows what a storm or an attack costs other clients. | |

## Older words

The journal was partly written before these were renamed.

| there | now | there | now |
|---|---|---|---|
| keeper | maintainer | spare | learner |
| fold, sweep | build an index, collect garbage | vouch | confirm a read index |
| permit | write fence | line | the leader's queue of writes |
| verdict | result | governor | package `gctuner` |
| receipt | dedup record | `internal/rpc`, `internal/peer` | packages `grpcserver`, `transport` |
