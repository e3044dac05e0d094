// Package etcdapi serves etcd's v3 API: its gRPC services, and its JSON gateway on the same port.
// It checks permissions, validates requests, and builds etcd's responses and errors. Package store
// decides what a request does, and the Backend replicates it.
//
// The package has two halves. A Frontend is the client port without any service: it accepts
// connections (listen.go, connections.go), works out which client each call is charged to (clients.go),
// and runs the gateway (gateway.go). A proxy uses one too. A Server adds a node's services to a Frontend.
//
// A write goes from its handler (kv.go) through Server.write, Server.submitFor and Server.submit
// (submit.go), waits for a seat (cost.go), and reaches Backend.Submit. Its response is then built from
// this node's history. A read calls Backend.Sync unless it is serializable, and is answered from
// the history as well. A watch (watch.go) is a stream of package watch that writes to its gRPC call.
//
// The package guarantees that:
//
//  1. While authentication is on, a method needs the root role unless ruleForMethod names it.
//  2. An error says that a write was not applied only if that is true of every copy of the request
//     that its client has sent. Otherwise the error says that the outcome is unknown, or gives the
//     revision at which the write was applied. See Server.submit and Server.errorForAllCopies.
//  3. A watch is sent no event from after the revocation of its permission. See watchGuard.
//  4. Memory for a large response is reserved while the response is built. See Server.buildResponse.
package etcdapi
