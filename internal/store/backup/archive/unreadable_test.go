package archive

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// brokenOff is a target whose answers break off, for each object with a part in its name.
type brokenOff struct {
	objects
	part string
}

func (b brokenOff) get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.Contains(name, b.part) {
		return io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), nil
	}
	return b.objects.get(ctx, name)
}

func TestAnObjectThatNeverArrivesWholeIsDamaged(t *testing.T) {
	t.Parallel()
	const everyObject = ""
	for _, part := range []string{"/log/", "/bases/", filesFolder, everyObject} {
		h := inDirectory(t)
		h.base(chainOf(0, 1), 1, "table")
		h.log(chainOf(0, 1), 1, 2, Serving)
		chain := h.catalog()[0]
		h.place = brokenOff{h.place, part}
		if err := h.Verify(t.Context(), chain); err == nil || errors.Is(err, ErrDamaged) == (part == everyObject) {
			t.Errorf("with no answer for %q, verifying gave %v", part, err)
		}
	}
}
