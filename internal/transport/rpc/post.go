package rpc

// Post sends a call whose reply nobody awaits, if that needs no wait, and reports whether it did.
// Nobody pings for such a call, so one that is lost may stay so until the connection's next message.
func (c *Conn) Post(op uint16, request []byte) bool {
	c.mu.Lock()
	id, err := c.nextID(), c.err
	c.mu.Unlock()
	if err != nil {
		return false
	}
	queued, _ := c.out.hold(header{kind: kindCall, op: op, id: id}, request)
	c.out.Flush()
	return queued
}

// Incarnation returns the server's, if the Target demanded one.
func (c *Conn) Incarnation() uint64 { return c.out.socket.incarnation }
