package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Client is the gateway's way to the one who asked. Apart from Opened, Forward uses it
// only for the parts of an exchange that are streamed. An error ends the exchange.
type Client interface {
	// Opened is given the call, which should be interrupted if the client stops sending.
	Opened(call *rpc.Stream)
	// Interim sends a 1xx response.
	Interim(status int, header Fields) error
	// Body returns the request's body, and a function that gives its trailer once
	// it has been read.
	Body() (io.Reader, func() http.Header)
	// Head starts the response.
	Head(status int, header Fields) error
	// Upgrade starts the response, and returns what the client sends after it.
	Upgrade(status int, header Fields) (io.Reader, error)
	// Data continues the response.
	Data(p []byte) error
	// Flush is called when no more of the response is at hand.
	Flush() error
	// StopReading interrupts the reader that Body or Upgrade returned.
	StopReading()
}

// Reply is what Forward brings back.
type Reply struct {
	Answer
	// Encoded is the answer as Append gives it.
	Encoded []byte
	// Decision is the Exchange's.
	Decision []byte
	// Queued is how long the request waited in queues; see rpc.Stream.Queued.
	Queued time.Duration
	// Overlapped is zero unless the call was.
	Overlapped Overlapped
	// Sampled is set if the call was, and Undo is then the last suffix of its reply.
	Sampled bool
	Undo    []byte
}

// Call is one attempt to have a process run a request.
type Call struct {
	// Request is encoded. The reply is appended to Room, and its answer refers to that.
	Request, Room []byte
	// Narrow makes what is streamed slower, and hold far less memory at both ends.
	Narrow bool
	// Decides says that the request has a Transaction.
	Decides bool
	// Overlapped says that the request has a Claim.
	Overlapped bool
	// Sampled says that the request is to be copied.
	Sampled bool

	stream rpc.Stream
}

// Forward makes the call, and may be used once. Every error matches either
// outcome.ErrUnknown or, and then client was not used, outcome.ErrRefused.
func (c *Call) Forward(ctx context.Context, conn rpc.Coalescing, client Client) (Reply, error) {
	stream, op := &c.stream, Op
	if c.Sampled {
		op = SampledOp
	}
	err := conn.Open(ctx, stream, op, c.Request, c.Room, c.Narrow)
	if err != nil {
		return Reply{}, err
	}
	defer stream.Close()
	client.Opened(stream)
	used := stream.AwaitData()
	if used {
		f := forwarder{stream: stream, client: client, narrow: c.Narrow}
		if err := f.run(); err != nil {
			return Reply{}, outcome.Unknown("%s", err.Error())
		}
	}
	var reply Reply
	reply.Encoded, err = stream.Result()
	if err == nil && c.Sampled {
		reply.Encoded, reply.Undo, reply.Sampled = field.CutSuffix(reply.Encoded) // If that fails, so does the rest.
	}
	if err == nil && c.Overlapped {
		reply.Encoded, err = reply.Overlapped.cutFrom(reply.Encoded)
	}
	if err == nil && c.Decides {
		err = reply.cutDecision()
	}
	if err == nil {
		reply.Answer, err = DecodeAnswer(reply.Encoded)
	}
	switch {
	case err == nil:
		reply.Queued = stream.Queued()
	case used || !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown):
		err = outcome.Unknown("%s", err.Error())
	}
	return reply, err
}

// forwarder handles the streamed parts of an exchange.
type forwarder struct {
	stream  *rpc.Stream
	client  Client
	narrow  bool
	started bool          // the response has
	read    chan struct{} // if not nil, closed when the client is no longer read
}

func (f *forwarder) run() error {
	defer f.stopUpload()
	chunks := chunkReader{from: f.stream}
	defer chunks.free()
	for {
		kind, payload, err := chunks.next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = f.handle(kind, payload)
		}
		if err == nil && f.started && chunks.hasPaused() {
			err = f.client.Flush()
		}
		if err != nil {
			f.stream.Close()
			return err
		}
	}
}

func (f *forwarder) handle(kind byte, payload []byte) error {
	switch {
	case kind == chunkData && f.started:
		return f.client.Data(payload)
	case kind == chunkWantBody && f.read == nil:
		f.upload(f.client.Body())
		return nil
	case !f.started && (kind == chunkHead || kind == chunkInterim || kind == chunkUpgrade && f.read == nil):
		d := decoder{Reader: field.Read(slices.Clone(payload))}
		status, header, ok := d.head()
		if !ok || status == 0 {
			return errors.New("malformed head")
		}
		if kind == chunkInterim {
			return f.client.Interim(status, header)
		}
		if f.started = true; kind == chunkHead {
			return f.client.Head(status, header)
		}
		raw, err := f.client.Upgrade(status, header)
		if err == nil {
			f.upload(raw, func() http.Header { return nil })
		}
		return err
	}
	return fmt.Errorf("unexpected chunk of kind %d", kind)
}

func (f *forwarder) upload(from io.Reader, trailer func() http.Header) {
	read, stream, narrow := make(chan struct{}), f.stream, f.narrow
	f.read = read
	go func() {
		var last []byte
		if err := sendData(from, narrow, stream.WriteAfter); err != nil {
			last = appendChunk(nil, chunkBroken, []byte(err.Error()))
		} else {
			last = appendChunk(nil, chunkEnd, appendHeader(nil, trailer()))
		}
		close(read)
		_, _ = stream.Write(last) // fails only if the call has ended, which run reports
	}()
}

// stopUpload is needed because net/http allows no read after its handler returns.
func (f *forwarder) stopUpload() {
	if f.read == nil {
		return
	}
	select {
	case <-f.read:
	default:
		f.client.StopReading()
		<-f.read
	}
}
