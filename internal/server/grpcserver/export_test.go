package grpcserver

// ManyCalls is how many calls make a connection contended.
const ManyCalls = manyCalls

// CallWindowBytes is what a client can send without asking.
const CallWindowBytes = callWindowBytes

// HoldConn keeps a call's connection busy until release is called.
func HoldConn(call Call) (release func()) {
	c := call.(*nativeCall)
	c.conn.mu.Lock()
	return c.conn.mu.Unlock
}
