// Package grpcserver serves gRPC's generated services over HTTP/2, and charges every call to a
// client of package admission. Messages are uncompressed protobuf, and responses carry no metadata.
//
// There are two implementations of Server and Call (api.go). The one in grpcgo.go wraps grpc-go's
// grpc.Server, for operators who want a server that is patched upstream. The rest of this comment
// is about the default, the native server.
//
// # Why there is a native server
//
// Delivering an event to a watcher should cost one write to a socket. grpc.Server passes each
// message to a goroutine of the connection's, and its SendMsg blocks on a slow client, so every
// watch stream needs a further goroutine to call it. Those hand-offs cost up to a third of a node's
// CPU. Here the goroutine that has a message writes it to the socket, and can first ask whether
// the client has room. golang.org/x/net/http2 parses the frames and compresses the headers; this
// package adds flow control and the life of a call. See journal/08-our-own-transport.md.
//
// # Goroutines
//
//   - Each connection has one reader, which is the goroutine that called ServeConn.
//   - Each call has a handler. A stream gets a new goroutine, and a unary call an idle worker.
//   - There is no writer. Any goroutine appends frames to conn.out and flushes them itself.
//     While more frames keep coming, conn.keepWriting takes over the flush, and while the kernel's
//     buffer is full, Socket.drain writes what the kernel did not take. Both end when they run out of bytes.
//
// # Locks
//
// conn.mu guards a connection and all its calls. In a proxy, a Client's conn.mu is taken before
// the conn.mu of the Call that it forwards to, and before any lock that Forward.Route takes. The
// locks of packages admission and memory, and any that Options.Client takes, come after conn.mu.
// conn.mu is released for every write to the socket, so it is never held together with Socket.mu.
//
// # Invariants
//
//  1. No goroutine waits for a client, or for memory, while it holds conn.mu. So TryWrite, Flush
//     and Heartbeat, which one goroutine calls for thousands of clients, never wait for any of them.
//  2. At most one goroutine flushes a connection at a time (conn.flushing), so frames reach the
//     socket in the order in which they were appended. HPACK depends on that.
//  3. Data is appended only within the call's window, the connection's window, and backlogBytesMax.
//     Calls that wait for the connection are served in order of arrival, from conn.writers.
//  4. A client can send callWindowBytes on a call unasked. It gets credit for more only when the
//     handler takes a message, or has reserved memory for the whole of a larger one.
//  5. Whatever a call holds beyond CallBytesFree is charged to its client. The charges and the
//     call's place under the limit on streams are released when its handler returns, and not when
//     the client resets it. So resetting calls does not let a client run more handlers.
//  6. No status follows half a message. A call that ends there is reset instead.
//
// # The path of a unary call
//
// The reader gets HEADERS, and conn.open (headers.go) finds the method, admits the call and starts
// its handler. The reader gets DATA, and nativeCall.receive (receive.go) assembles the message in the
// call's inbox. The handler takes it with RecvMsg, decodes it, and runs the service's method.
// nativeCall.run (call.go) then appends the response's headers, data and status to conn.out (send.go),
// and conn.flush (write.go) sends all three in one write. A request that is not gRPC takes the same
// path as an httpExchange (http.go).
//
// # The proxy's client
//
// Client (client.go, client_stream.go and credit.go) is the calling end of a connection, which a proxy
// uses to reach a node. It is in this package because it sends with the server's own code: it has a conn,
// each of its streams has a nativeCall, and it guards its own state with that conn's lock.
package grpcserver
