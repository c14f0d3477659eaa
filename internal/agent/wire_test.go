package agent

import (
	"bytes"
	"maps"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

func FuzzHeader(f *testing.F) {
	program := &control.Program{Routes: make([]control.Route, 3), Methods: make([]control.Method, 200)}
	f.Add(header{route: control.NoRoute}.append(nil))
	f.Add(append(header{
		route: 2, method: 199, cut: true, span: "00-", depth: maxDepth, chain: chain{1 << 63, 7}, deadline: 1 << 60,
		metadata: &metadata{values: map[string]string{"k": "v", "": ""}},
	}.append(nil), "argument"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		h, arg, err := parseHeader(data, program)
		if err != nil {
			return
		}
		if h.route < control.NoRoute || h.route >= 3 || h.method < 0 || h.method >= 200 || h.metadata.size() > maxMetadata {
			t.Fatalf("accepted %+v", h)
		}
		again, rest, err := parseHeader(append(h.append(nil), arg...), program)
		if err != nil || again.route != h.route || again.method != h.method || again.cut != h.cut || again.span != h.span ||
			again.depth != h.depth || again.chain != h.chain || again.deadline != h.deadline ||
			!maps.Equal(again.metadata.all(), h.metadata.all()) || !bytes.Equal(rest, arg) {
			t.Fatalf("%+v came back as %+v, %v", h, again, err)
		}
	})
}

func TestOneLargeMessageClaimsNoRoom(t *testing.T) {
	var r bufferSizeHint
	for _, step := range []struct{ message, room int }{{160, 0}, {160, 170}, {16 << 20, 170}, {160, 170}, {1600, 170}, {1600, 1700}} {
		if r.note(make([]byte, step.message)); int(r.size.Load()) != step.room {
			t.Errorf("after %d bytes the room is %d, not %d", step.message, r.size.Load(), step.room)
		}
	}
}
