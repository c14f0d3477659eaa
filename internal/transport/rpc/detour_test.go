package rpc

import (
	"context"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestADetourEndsWithItsFirstAnswer(t *testing.T) {
	arrived, release, cancelled := make(chan struct{}, 2), make(chan struct{}), make(chan error, 2)
	conn, _ := connect(t, "tcp", func(ctx context.Context, _ uint16, _, reply []byte) ([]byte, error) {
		arrived <- struct{}{}
		<-release
		cancelled <- ctx.Err()
		return append(reply, "server"...), nil
	})
	overtaken := conn.NewDetour()
	overtaken.Answer([]byte("too early"))
	go func() { <-arrived; overtaken.Answer([]byte("detour")) }()
	if reply := must.Have(overtaken.Call(t.Context(), 1, nil, []byte("by ")))(t); string(reply) != "by detour" || conn.InFlight() != 0 {
		t.Errorf("the reply is %q, with %d calls under way", reply, conn.InFlight())
	}
	close(release)
	must.Pass(t, <-cancelled)

	direct := conn.NewDetour()
	reply := must.Have(direct.Call(t.Context(), 1, nil, nil))(t)
	if direct.Answer([]byte("too late")); string(reply) != "server" {
		t.Errorf("the reply is %q", reply)
	}
}
