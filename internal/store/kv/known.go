package kv

// Map returns the latest map that the client has adopted, or nil.
func (c *Client) Map() *Map {
	if r := c.routes.Load(); len(r.links) > 0 {
		return &r.Map
	}
	return nil
}

// Outgrows reports whether m is of a later store than other, or of the same one in a later layout.
// Epochs cannot say that, since managers that went back in time stamp an old map with a new one.
func (m *Map) Outgrows(other *Map) bool {
	switch {
	case m == nil || other == nil:
		return m != nil
	case m.Store() != other.Store():
		return m.Store() > other.Store()
	}
	return m.Layout() > other.Layout()
}
