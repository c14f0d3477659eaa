package rpc

import "context"

// A Detour is one call whose reply may also come by another way.
type Detour struct {
	conn *Conn
	call call
	// shared says that the end of a context may yet refer to call.
	shared bool
}

// NewDetour returns a call that has yet to be made.
func (c *Conn) NewDetour() *Detour {
	if d, ok := c.detours.Get().(*Detour); ok {
		return d
	}
	return &Detour{conn: c, call: call{done: make(chan struct{}, 1)}}
}

// Free lets d be used again. Call and Answer must have returned, and must not follow.
func (d *Detour) Free() {
	if !d.shared {
		d.call = call{done: d.call.done}
		d.conn.detours.Put(d)
	}
}

// Call is Conn.Call, and may be used once.
func (d *Detour) Call(ctx context.Context, op uint16, request, reply []byte) ([]byte, error) {
	d.call.reply = reply
	d.call.detour = true
	if err := d.conn.start(ctx, &d.call, header{kind: kindCall, op: op}, request); err != nil {
		return nil, err
	}
	d.shared = !d.conn.await(ctx, &d.call)
	return d.conn.result(&d.call)
}

// Answer ends the call with reply, if it is under way, and keeps no reference to
// that. The server is not told, and its own reply is dropped.
func (d *Detour) Answer(reply []byte) {
	c, k := d.conn, &d.call
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls.get(k.id) == k {
		k.reply = append(k.reply[:len(k.reply)-k.size], reply...)
		c.liveness.detoured = true
		c.noteTime(k.sent)
		c.settle(k, nil)
		c.noteAnswer()
	}
}
