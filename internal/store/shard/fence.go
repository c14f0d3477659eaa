package shard

import (
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// fences lists the versions above a shard's floor that it refuses too. It is never changed in place.
type fences []uint64

// maxFences bounds what is read of a damaged row. The managers fence far fewer before they raise the floor.
const maxFences = 1 << 16

func (s *settings) refuses(w *kv.Write) bool {
	return w.Fenced(s.floor) || slices.Contains(s.fenced, w.Version)
}

// fence refuses one more version, unless that is 0, and forgets those that the floor has passed.
func (b *Batch) fence(version uint64) {
	s := &b.settings
	s.fenced = slices.DeleteFunc(slices.Clone(s.fenced), func(v uint64) bool { return v < s.floor || v == version })
	if version != 0 && version >= s.floor && b.head.format >= kv.FencingFormat {
		s.fenced = append(s.fenced, version)
	}
}

func (f fences) append(buf []byte) []byte {
	if len(f) == 0 {
		return buf
	}
	return field.AppendUints(field.AppendUints(buf, uint64(len(f))), f...)
}

func readFences(in *field.Reader, present bool) (f fences) {
	if present {
		for range in.Int(maxFences) {
			f = append(f, in.Uint())
		}
	}
	return f
}
