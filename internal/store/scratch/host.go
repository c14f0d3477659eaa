package scratch

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Each call of a copy has a stream. The callee writes its operations there, and the caller, which is waiting
// anyway, has its Host answer them. A message is its length, a number that the answer repeats, a kind and a body.

// The kinds of operation.
const (
	opRead  = iota // a kv.Request, answered by a kv.Answer
	opWrite        // the same
	opList         // a kv.Listing, answered by a kv.Page
	opStop         // a Cause
	opVet          // a key, a Use and a value, answered by nothing, or by a 1 and the value that replaces it
	opNote         // a key that the program is about to write
)

// The kinds of answer.
const (
	answered = iota
	refused  // the body is the reason
)

// maxMessage is above the size of any request or page.
const maxMessage = 16 << 20

// A Host answers the operations of a copy. It is a Store, or a Client that passes them on.
type Host interface {
	// Do is Get or Swap if r has no Step. The answer of a Swap that loses is Lost.
	Do(ctx context.Context, r *kv.Request, reads bool) (kv.Answer, error)
	List(ctx context.Context, from kv.Listing) (kv.Page, error)
	// Stop says that the copy's result must not be compared.
	Stop(ctx context.Context, cause Cause)
	// Vet is asked before the program is told what a record holds, where nil is no record. If that was not committed
	// within MaxAge, it stops the copy, or returns a value that was. Otherwise it returns the same value.
	Vet(ctx context.Context, key kv.Key, value []byte, use Use) ([]byte, error)
	// NoteWrite is told of each call by which the program may write a record, before it is made. Do misses some, such as one that changes nothing.
	NoteWrite(ctx context.Context, key kv.Key)
	// Barred names the modules in which the copy may not run, whatever its own version declares.
	Barred() []string
}

// Call is conn.Call for a part of a copy. The handler must use NewClient.
func Call(ctx context.Context, conn rpc.Coalescing, op uint16, request, reply []byte, host Host) ([]byte, error) {
	size := len(request)
	request = slices.Clip(request)
	for _, module := range host.Barred() {
		request = field.AppendBytes(request, module)
	}
	request = field.EndSuffix(request, size)
	var stream rpc.Stream
	if err := conn.Open(ctx, &stream, op, request, reply, false); err != nil {
		return nil, err
	}
	defer stream.Close()
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for wire := newWire(&stream); ; {
		m, err := wire.read()
		if errors.Is(err, field.ErrMalformed) {
			_ = stream.Close() // It cannot fail.
		}
		if err != nil {
			return stream.Result()
		}
		answering.Go(func() {
			body, err := answer(ctx, host, m)
			if m.kind, m.body = answered, body; err != nil {
				m.kind, m.body = refused, []byte(err.Error())
			}
			_ = wire.write(m) // It fails only if the call has ended.
		})
	}
}

func answer(ctx context.Context, host Host, m message) ([]byte, error) {
	switch m.kind {
	case opRead, opWrite:
		var r kv.Request
		if err := r.Parse(m.body); err != nil {
			return nil, err
		}
		answer, err := host.Do(ctx, &r, m.kind == opRead)
		if answer.Status.Err() != nil {
			err = nil // The client makes the same error from the status.
		}
		return answer.Append(nil), err
	case opList:
		var from kv.Listing
		if err := from.Parse(m.body); err != nil {
			return nil, err
		}
		page, err := host.List(ctx, from)
		return page.Append(nil), err
	case opStop:
		host.Stop(ctx, cmp.Or(Cause(m.body), Fault))
		return nil, nil
	case opNote:
		in := field.Read(m.body)
		key := kv.ReadKey(&in)
		if err := in.End(); err != nil {
			return nil, err
		}
		host.NoteWrite(ctx, key)
		return nil, nil
	case opVet:
		in := field.Read(m.body)
		key, use := kv.ReadKey(&in), Use(in.Uint())
		if in.Failed() {
			return nil, field.ErrMalformed
		}
		value := orNil(in.Rest())
		given, err := host.Vet(ctx, key, value, use)
		if err != nil || bytes.Equal(given, value) {
			return nil, err
		}
		return append([]byte{1}, given...), nil
	}
	return nil, field.ErrMalformed
}

// orNil restores the nil that stands for no record.
func orNil(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}

type message struct {
	number, kind uint64
	body         []byte
}

// A wire carries messages. One goroutine may read, and any may write.
type wire struct {
	from    *bufio.Reader
	writing sync.Mutex
	to      io.Writer
}

func newWire(stream io.ReadWriter) *wire {
	return &wire{from: bufio.NewReaderSize(stream, 512), to: stream}
}

func (w *wire) write(m message) error {
	whole := field.AppendBytes(nil, append(field.AppendUints(nil, m.number, m.kind), m.body...))
	w.writing.Lock()
	defer w.writing.Unlock()
	_, err := w.to.Write(whole)
	return err
}

func (w *wire) read() (message, error) {
	size, err := binary.ReadUvarint(w.from)
	if err != nil {
		return message{}, err
	}
	if size > maxMessage {
		return message{}, field.ErrMalformed
	}
	whole := make([]byte, size)
	if _, err := io.ReadFull(w.from, whole); err != nil {
		return message{}, err
	}
	in := field.Read(whole)
	return message{in.Uint(), in.Uint(), in.Rest()}, in.End()
}
