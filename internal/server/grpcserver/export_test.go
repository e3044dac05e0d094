package grpcserver

// CrowdedCalls is how many calls make a connection crowded.
const CrowdedCalls = crowdedCalls

// HoldConn keeps a call's connection busy until release is called.
func (c *Call) HoldConn() (release func()) {
	c.conn.mu.Lock()
	return c.conn.mu.Unlock
}
