package scratch

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

var errOnlyRequests = outcome.Refused("a copy of a request does no background work")

// Client is the kv.Store of a copy in a process, and the Host of the calls that it makes. Once its stream has ended, it refuses everything.
type Client struct {
	wire    *wire
	barred  []string
	reading sync.Once
	ended   chan struct{}
	stopped atomic.Bool

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan message
}

// NewClient is given the handler's end of the stream of a Call, and what came with that. It returns the caller's own request too.
func NewClient(stream io.ReadWriter, received []byte) (_ *Client, request []byte, _ error) {
	c := &Client{wire: newWire(stream), ended: make(chan struct{}), waiting: map[uint64]chan message{}}
	request, barred, ok := field.CutSuffix(received)
	if !ok {
		return nil, nil, field.ErrMalformed
	}
	in := field.Read(barred)
	for in.More() {
		c.barred = append(c.barred, string(in.Bytes()))
	}
	return c, request, in.End()
}

func (c *Client) read() {
	defer close(c.ended)
	for {
		m, err := c.wire.read()
		if err != nil {
			return
		}
		c.mu.Lock()
		if waiter := c.waiting[m.number]; waiter != nil {
			waiter <- m
			delete(c.waiting, m.number)
		}
		c.mu.Unlock()
	}
}

func (c *Client) ask(ctx context.Context, kind uint64, body []byte) ([]byte, error) {
	c.reading.Do(func() { go c.read() })
	answer := make(chan message, 1)
	c.mu.Lock()
	c.last++
	number := c.last
	c.waiting[number] = answer
	c.mu.Unlock()
	if c.wire.write(message{number, kind, body}) != nil {
		return nil, ErrStopped
	}
	select {
	case m := <-answer:
		if m.kind == refused {
			return nil, outcome.Refused("%s", m.body)
		}
		return m.body, nil
	case <-c.ended:
		return nil, ErrStopped
	case <-ctx.Done():
		if kind == opWrite {
			return nil, outcome.Unknown("store: %w", ctx.Err())
		}
		return nil, outcome.Refused("store: %w", ctx.Err())
	}
}

// Do implements Host.
func (c *Client) Do(ctx context.Context, r *kv.Request, reads bool) (answer kv.Answer, _ error) {
	if err := r.Validate(); err != nil {
		return answer, err
	}
	kind := uint64(opWrite)
	if reads {
		kind = opRead
	}
	body, err := c.ask(ctx, kind, r.Append(nil))
	if err == nil {
		err = answer.Parse(body)
	}
	return answer, cmp.Or(err, answer.Status.Err())
}

// List implements Host and kv.Store.
func (c *Client) List(ctx context.Context, from kv.Listing) (page kv.Page, _ error) {
	body, err := c.ask(ctx, opList, from.Append(nil))
	if err == nil {
		err = page.Parse(body)
	}
	return page, err
}

// Stop implements Host. It returns once the Store has heard, or the copy is over.
func (c *Client) Stop(ctx context.Context, cause Cause) {
	c.stopped.Store(true)
	_, _ = c.ask(context.WithoutCancel(ctx), opStop, []byte(cause)) // If it fails, nobody awaits the copy's result.
}

// Vet implements Host.
func (c *Client) Vet(ctx context.Context, key kv.Key, value []byte, use Use) ([]byte, error) {
	instead, err := c.ask(ctx, opVet, append(field.AppendUints(key.Append(nil), uint64(use)), value...))
	switch {
	case err != nil:
		return nil, err
	case len(instead) > 0:
		return orNil(instead[1:]), nil
	}
	return value, nil
}

// NoteWrite implements Host.
func (c *Client) NoteWrite(ctx context.Context, key kv.Key) {
	_, _ = c.ask(ctx, opNote, key.Append(nil)) // If it fails, the copy or the write's context has ended.
}

// Barred implements Host.
func (c *Client) Barred() []string { return c.barred }

// Stopped reports whether Stop has been called.
func (c *Client) Stopped() bool { return c.stopped.Load() }

// Get implements kv.Store.
func (c *Client) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	answer, err := c.Do(ctx, &kv.Request{Write: kv.Write{Key: key}}, true)
	return answer.Record, err
}

// Swap implements kv.Store.
func (c *Client) Swap(ctx context.Context, w kv.Write) (kv.Record, bool, error) {
	answer, err := c.Do(ctx, &kv.Request{Write: w}, false)
	return answer.Record, err == nil && answer.Status == kv.OK, err
}

// Step implements kv.Store.
func (c *Client) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	return c.Do(ctx, &kv.Request{Write: w, Step: &step}, step.Reads())
}

// Scan implements kv.Store.
func (c *Client) Scan(ctx context.Context, space string, visit func(name string, r kv.Record) error) error {
	return kv.ScanFrom(ctx, c, kv.Listing{From: kv.Key{Space: space}}, visit)
}

// Dismiss implements kv.Store.
func (*Client) Dismiss(context.Context, uint64) error { return errOnlyRequests }

// Tend implements kv.Store.
func (*Client) Tend(context.Context, kv.Chore) (kv.Page, error) { return kv.Page{}, errOnlyRequests }

// Map implements kv.Store.
func (*Client) Map() *kv.Map { return nil }
