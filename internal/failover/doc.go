// Package failover makes a gRPC connection to a cluster outlive any of its nodes.
// Package client and the proxy are its two faces. It has two halves, which share
// only an attempt: the note that a call leaves in its context for the picker,
// and through which it says whether it is waiting for an answer.
//
// The lower half is a gRPC balancer, the pool. It keeps a connection to every
// node, and on each a quiet stream on which the node reports changes in the
// cluster. It serves one cluster for all its life, and a connection takes no call
// until its first report has named that cluster. It closes the socket of a node that
// it gives up on, which fails every call there at once. It does so in three cases:
//
//  1. Another node reports it silent, and it does not answer a probe at once.
//  2. It does not answer a probe within a second or so. It is probed only if a request
//     is waiting, if much has been read from it, or if its heartbeat is late.
//  3. It answers, but says that its data is stale, or the cluster is going on without it.
//
// A fleet that leaves overloaded nodes keeps them so. Unless a report is the first trouble for a
// while, a node is therefore left only for one that answers promptly, or as a last resort.
// A slow probe, or leaving a node that turns out to work, counts as a mistake. From the second
// mistake on, the pool's waits double, up to 32-fold, until there has been none for ten seconds.
// A node that is left twice within two minutes for not answering, as when its path loses large
// packets, takes no calls for a minute while another is ready. docs/guide/clients.md gives the
// times within which a node is left, and the cases in which a caller still gets an error.
//
// The upper half is a pair of interceptors that send a failed call again. They
// keep these invariants, which make a mistake of the pool's harmless:
//
//  1. Every copy of a write has the same request id, so at most one is applied.
//  2. A write fails with an ordinary error only if no copy was or will be applied.
//  3. A watch resumes at the first revision that its caller has not been given,
//     and the caller is given a revision only once all of it has arrived.
//  4. Every request on a stream is either answered or sent again, in order.
//  5. Nothing else sends a request again: gRPC's own retries are given none to replay.
//
// Package client has both halves on gRPC's own connection. The proxy has them on a Channel, which
// can also pass a response on undecoded (shortcut.go) and send a first attempt with no goroutine (ahead.go).
//
// A pool has one lock, a timer, and a goroutine for each connection that reads
// its node's reports. Calls take none of them. A stream has a lock of its own, and
// a goroutine only while it has requests to send.
package failover
