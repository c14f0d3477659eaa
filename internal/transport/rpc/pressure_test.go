package rpc

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/cores"
)

func TestEachReplyTellsTheServersPressure(t *testing.T) {
	var pressure atomic.Uint32
	server := newServer(t, echo)
	server.Pressure = func() cores.Pressure { return cores.Pressure(pressure.Load()) }
	conn := connectWithLane(t, server, false)
	defer conn.Close()
	for want := range cores.Severe + 1 {
		pressure.Store(uint32(want))
		request := bytes.Repeat([]byte{1}, int(want)*maxPayload/2)
		reply, err := Coalescing{Conn: conn, Delay: time.Duration(want) * delayUnit}.Call(t.Context(), 0, request, nil)
		if err != nil || !bytes.Equal(reply, request) || conn.Pressure() != want {
			t.Errorf("at pressure %d, %d bytes came back as %d, with pressure %d and %v", want, len(request), len(reply), conn.Pressure(), err)
		}
	}
}
