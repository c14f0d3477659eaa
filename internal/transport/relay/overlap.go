package relay

import (
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/field"
)

// Overlapped follows the answer to a request that was sent while its claim was under way.
type Overlapped struct {
	// Revision is the claim's, and Waited is how long the process waited for it.
	Revision uint64
	Waited   time.Duration
	// Posted says that the process has sent the answer to the store.
	Posted bool
}

// Append adds o to an encoded answer.
func (o Overlapped) Append(answer []byte) []byte {
	b := field.AppendUints(answer, o.Revision, uint64(o.Waited), field.Flags(o.Posted))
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
	o.Revision, o.Waited = in.Uint(), time.Duration(in.Uint())
	in.Flags(&o.Posted)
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
