package rpc

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/placewell/placewell/internal/transport/buffer"
)

// read is the goroutine of the connection. When it stops, it settles every call.
func (c *Conn) read(frames *frameReader) {
	err := readFrames(c.out, frames, c.receive)
	if errors.Is(err, io.EOF) {
		err = errHungUp // not to be taken for the end of a stream
	}
	c.refuseNew(err)
	if errors.Is(err, errGoodbye) {
		c.out.socket.reset()
	}
	c.out.stop()
	c.mu.Lock()
	if !errors.Is(err, errGoodbye) {
		err = c.err
	}
	for k := range c.calls.all() {
		k.lost = true
		c.settle(k, err)
	}
	c.liveness.stop()
	c.mu.Unlock()
	close(c.done)
}

func (c *Conn) receive(h header, payload []byte) error {
	if !c.heard.Load() {
		c.heard.Store(true)
		c.suspect.Store(false)
		c.unanswered.Store(false)
	}
	switch h.kind {
	case kindPong:
		return nil
	case kindClosing:
		c.refuseNew(errClosing)
		return nil
	case kindGoodbye:
		return errGoodbye
	case kindNotice:
		if c.onNotice != nil {
			c.onNotice(payload)
		}
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch k := c.calls.get(h.id); {
	case k == nil:
		return nil // abandoned
	case h.kind == kindReply:
		return c.receiveReply(k, h, payload)
	case k.pipe != nil:
		return k.pipe.receive(h, payload)
	}
	return fmt.Errorf("unexpected frame of kind %d", h.kind)
}

func (c *Conn) receiveReply(k *call, h header, payload []byte) error {
	if h.op != statusOK {
		c.settle(k, &Error{Text: string(payload), status: h.op})
		return nil
	}
	more := h.flags&flagMore != 0
	if k.size+len(payload) > MaxMessage || more && (h.number < 0 || h.number > MaxMessage) {
		return fmt.Errorf("a reply is over the limit of %d bytes", MaxMessage)
	}
	if size := len(k.reply) + int(h.number); more && k.size == 0 && size > cap(k.reply) {
		k.reply = append(buffer.Get(size).B, k.reply...)
	}
	k.size += len(payload)
	k.reply = append(k.reply, payload...)
	if !more {
		c.pressure.Store(uint32(h.flags >> pressureShift & pressureMask))
		k.ran = time.Duration(h.number)
		// The reply to a Detour may have been deferred until a ping, so its time says nothing of the server.
		if !k.detour {
			c.noteTime(k.sent)
		}
		c.settle(k, nil)
		c.noteAnswer()
	}
	return nil
}
