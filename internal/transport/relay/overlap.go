package relay

import (
	"errors"
	"math"
	"time"

	"github.com/placewell/placewell/internal/base/field"
)

// Overlapped follows the answer to a request that was sent while its claim was under way.
type Overlapped struct {
	// Revision is the claim's, and Waited is how long the process waited for it.
	Revision uint64
	Waited   time.Duration
	// Posted counts the receipts that must come if the process has sent the answer to the store, and is otherwise 0.
	Posted int
}

// Append adds o to an encoded answer.
func (o Overlapped) Append(answer []byte) []byte {
	b := field.AppendUints(answer, o.Revision, uint64(o.Waited), uint64(o.Posted))
	return append(b, byte(len(b)-len(answer)))
}

// cutFrom reverses Append.
func (o *Overlapped) cutFrom(b []byte) (answer []byte, _ error) {
	last := len(b) - 1
	if last < 0 || int(b[last]) > last {
		return nil, errors.New("the answer does not tell of its claim")
	}
	start := last - int(b[last])
	in := field.Read(b[start:last])
	o.Revision, o.Waited, o.Posted = in.Uint(), time.Duration(in.Uint()), in.Int(math.MaxUint8)
	return b[:start], in.End()
}

// Claim returns Request.Claim. Unless that is empty, the process must add an Overlapped to its answer.
func (x *Exchange) Claim() string { return x.request.claim }

// NoteClaimWait adds the process's wait for the claim to WaitedHeader, if the request has that.
func (x *Exchange) NoteClaimWait(wait time.Duration) {
	if values := x.request.Header[WaitedHeader]; len(values) == 1 {
		inGateway, _ := time.ParseDuration(values[0]) // The gateway wrote it.
		values[0] = (inGateway + wait).String()
	}
}
