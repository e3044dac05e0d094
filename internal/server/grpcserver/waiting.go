package grpcserver

// Waiting returns how many whole messages have arrived, and have yet to be received.
func (c *Call) Waiting() int {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return len(c.inbox)
}
