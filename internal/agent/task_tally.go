package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/scratch"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The tasks that an attempt sends are numbered in its own process, by a table.Tally. So each call that a task's work makes
// to another process has a stream. The method writes its changes there, and the caller, which is waiting anyway, applies them
// or passes them on to its own caller.

var errCallerGone = outcome.Refused("the task that this work belongs to has stopped waiting for it")

// A tallyAnswer follows each change on the stream.
type tallyAnswer struct {
	Number uint64
	// Failed is set if the change did not reach the tally, and Outlived if that was a table.ErrTallyOutlived.
	Failed, Outlived bool
}

func (md *metadata) taskTally() table.Tally {
	if md == nil {
		return nil
	}
	return md.tally
}

// callersTally is the table.Tally of a method that a task has called from another process.
type callersTally struct {
	mu     sync.Mutex
	stream io.ReadWriter
}

// Apply implements table.Tally.
func (t *callersTally) Apply(ctx context.Context, change table.TallyChange) (uint64, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var answer tallyAnswer
	err := binary.Write(t.stream, binary.LittleEndian, change)
	if err == nil {
		err = binary.Read(t.stream, binary.LittleEndian, &answer)
	}
	switch {
	case err == nil && !answer.Failed:
		return answer.Number, nil
	case answer.Outlived || !endsWithItsRequest(ctx):
		return 0, table.ErrTallyOutlived
	}
	return 0, errCallerGone // The context is about to end, so the send would have been refused a moment later.
}

// endsWithItsRequest reports whether ctx is cancelled when the call or task that brought its work to this process ends.
func endsWithItsRequest(ctx context.Context) bool {
	for endsWithItsFrame(ctx) {
		s := frameOf(ctx).scope
		if s.parent == s.request.origin {
			return true
		}
		ctx = s.parent
	}
	return false
}

// callOn makes a call of s on a connection.
func (s *scope) callOn(ctx context.Context, conn rpc.Coalescing, request, reply []byte) ([]byte, error) {
	tally := s.metadata.taskTally()
	switch {
	case s.agent.scratch() != nil:
		return scratch.Call(ctx, conn, opCopyCall, request, reply, s.agent.scratch())
	case s.metadata.undoLog() != nil:
		return callSampled(ctx, conn, request, reply, s.metadata.undoLog())
	case tally == nil:
		return conn.Call(ctx, opCall, request, reply)
	}
	var stream rpc.Stream
	if err := conn.Open(ctx, &stream, opCall, request, reply, true); err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.AwaitData() {
		var change table.TallyChange
		if binary.Read(&stream, binary.LittleEndian, &change) != nil {
			break // The call has ended, and its result says how.
		}
		number, err := tally.Apply(&frame{scope: s}, change)
		answer := tallyAnswer{Number: number, Failed: err != nil, Outlived: errors.Is(err, table.ErrTallyOutlived)}
		_ = binary.Write(&stream, binary.LittleEndian, answer) // This too fails only if the call has ended.
	}
	return stream.Result()
}
