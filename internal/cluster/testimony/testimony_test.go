package testimony

import (
	"context"
	"net"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// connect seats a process, and returns its connection to the node.
func connect(t *testing.T, panel *Panel, excused bool) (node *rpc.Conn, dismiss func()) {
	server, mux := new(rpc.Server), rpc.NewMux()
	t.Cleanup(func() { server.Close() })
	dismiss = panel.Seat(mux, func() bool { return excused })
	server.Handle("node", nil, mux.Accept)
	ours, theirs := net.Pipe()
	go server.ServeConn(ours)
	return must.Have(new(rpc.Dialer).Connect(t.Context(), theirs, rpc.Target{Service: "node"}))(t), dismiss
}

func TestAPanelSpeaksForTheProcessesThatHaveStopped(t *testing.T) {
	var panel Panel
	latest := kv.Mark{Shard: 7, Clock: 2, Time: 5}
	for _, commit := range []kv.Mark{latest, {Shard: 7, Clock: 1, Time: 2}} {
		node, dismiss := connect(t, &panel, false)
		Leave(node, kv.Testimonies{commit.Shard: {Commits: []kv.Mark{commit}}})
		dismiss()
	}
	all := kv.Testimonies{}
	must.Pass(t, panel.Hear(t.Context(), all))
	if got := all[latest.Shard].Commits; len(got) != 1 || got[0] != latest {
		t.Errorf("the panel gave %v, want %v", got, latest)
	}
}

func TestAPanelWaitsForEveryProcessThatRuns(t *testing.T) {
	var panel Panel
	seated := 0
	seat := func(excused bool, collect func(context.Context) (kv.Testimonies, error)) (dismiss func()) {
		node, dismiss := connect(t, &panel, excused)
		go Give(t.Context(), node, collect)
		seated++
		must.Eventually(t, "the process has asked for a question", func() bool {
			count := 0
			for range panel.witnesses.Range {
				count++
			}
			return count == seated
		})
		return dismiss
	}
	panel.Seat(rpc.NewMux(), nil) // One of the previous release never asks.
	asked, woken, commit := make(chan struct{}), make(chan struct{}), kv.Mark{Shard: 7, Clock: 1, Time: 2}
	seat(false, func(context.Context) (kv.Testimonies, error) {
		close(asked)
		<-woken
		return kv.Testimonies{commit.Shard: {Commits: []kv.Mark{commit}}}, nil
	})
	silent := func(context.Context) (kv.Testimonies, error) { return nil, context.Canceled }
	seat(true, silent)
	exit := seat(false, silent)
	go func() {
		<-asked
		exit()
		close(woken)
	}()

	all := kv.Testimonies{commit.Shard: {Commits: []kv.Mark{{Shard: 7, Clock: 1, Time: 1}}}}
	must.Pass(t, panel.Hear(t.Context(), all))
	if got := all[commit.Shard].Commits; len(got) != 1 || got[0] != commit {
		t.Errorf("the panel gave %v, want %v", got, commit)
	}
}
