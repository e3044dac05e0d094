// Package failover makes a gRPC connection to a cluster outlive any of its nodes. Package client
// and the proxy are both built on it. It has two halves: a pool, which chooses a node for each
// attempt of a call, and a Retrier, which makes a new attempt when one fails. They share only the
// attempt, a value in the call's context. Through it the pool learns whether the call is waiting
// for an answer, and the call learns which node it was sent to and whether it should move.
//
// # The pool
//
// The pool is a gRPC balancer. It keeps connections to two nodes, in different zones if it can, or
// for a proxy to all of them. On each connection it opens a stream on which the node reports its
// view of the cluster whenever that changes. A pool serves one cluster for all its life, and a
// connection takes no call until its first view has named that cluster. Each Affinity ranks the
// nodes in a random order, and uses the first that is ready.
//
// A node is used while it answers and says that it is ready. The node itself judges whether its
// data is fresh. The pool probes a node if a request is waiting for it, if much has been read from
// it, if its heartbeat is late, or if another node reports it silent. After such a report the pool
// also waits less long for the answer. When the pool gives up on a node it closes the socket,
// which fails every call on that node at once.
//
// # The Retrier
//
// The Retrier is a pair of interceptors, for unary calls and for streams. They keep these
// invariants, so that leaving a healthy node costs time and never a right answer:
//
//  1. Every attempt of a write that may have been applied is followed only by attempts with the
//     same request id, so the write is applied at most once.
//  2. A write fails with an ordinary error only if no attempt was or will be applied.
//  3. A watch resumes at the first revision that its caller has not been given, and the caller
//     is given a revision only once all of it has arrived.
//  4. Every request on a stream is either answered or sent again, in order.
//  5. Nothing else sends a request again: gRPC's own retries get no buffer to replay from.
//
// Package client runs both halves inside a grpc.ClientConn. The proxy runs them in a Channel, over
// a Transport of its own, which may pass a watch's events on without decoding them: see Router.
//
// # Locks and goroutines
//
// A pool has one lock, a timer, and for each connection a goroutine that reads the node's views.
// Calls never take the pool's lock: they read an immutable picker, and update atomic counters.
// A stream has a lock of its own, and a goroutine only while it has requests to send.
package failover
