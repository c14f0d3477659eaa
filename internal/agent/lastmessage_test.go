package agent_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/relay"
)

func TestAnErrorInAStreamsLastMessageGivesWayToUnknown(t *testing.T) {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	must.Have(io.WriteString(zipper, "{}"))(t)
	must.Pass(t, zipper.Close())
	for _, c := range []struct {
		kind          string
		flags         byte
		last          string
		inDoubt, done bool
	}{
		{"application/connect+proto", 0x02, `{"error":{"code":"unavailable"}}`, true, false},
		{"application/connect+proto", 0x02, `{"error":{"code":"not_found"}}`, false, true},
		{"application/connect+json", 0x02, `{"metadata":{"error":["x"]}}`, true, true},
		{"application/connect+json", 0x03, zipped.String(), true, true},
		{"application/grpc-web+proto", 0x80, "Grpc-Status: 14\r\n", true, false},
		{"application/grpc-web+proto", 0x80, "grpc-status:0\r\n", true, true},
	} {
		store, body := newSlowStore(), "\x00\x00\x00\x00\x01\x82"+string([]byte{c.flags, 0, 0, 0, byte(len(c.last))})+c.last
		p := start(t, store, front(func(w http.ResponseWriter, r *http.Request) {
			if c.inDoubt {
				_ = store.giveUpOnAWrite(context.WithoutCancel(r.Context()))
			}
			w.Header().Set("Content-Type", c.kind)
			_, _ = w.Write([]byte(body[:8]))
			_, _ = io.WriteString(w, body[8:])
		}))
		p.run(stage(control.Alone), 0)
		if got := p.post(); c.done && (got.Outcome != relay.Done || string(got.Body) != body) || !c.done && got.Outcome != relay.Unknown {
			t.Errorf("%+v gave %v, %q", c, got.Outcome, got.Body)
		}
		close(store.release)
	}
}

func TestAnEncodedStreamIsNotTakenForALastMessage(t *testing.T) {
	store := newSlowStore()
	defer close(store.release)
	p := start(t, store, front(func(w http.ResponseWriter, r *http.Request) {
		_ = store.giveUpOnAWrite(context.WithoutCancel(r.Context()))
		w.Header().Set("Content-Type", "application/connect+proto")
		w.Header().Set("Content-Encoding", "gzip")
		_ = gzip.NewWriter(w).Close()
	}))
	p.run(stage(control.Alone), 0)
	if got := p.post(); got.Outcome != relay.Done || len(got.Body) == 0 {
		t.Errorf("it gave %v, %q", got.Outcome, got.Body)
	}
}
