//go:build unix

package travel

import (
	"errors"
	"syscall"
	"testing"
	"unsafe"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAHalfWrittenValueThatPointsNowhereIsLost(t *testing.T) {
	page := must.Have(syscall.Mmap(-1, 0, 4096, syscall.PROT_NONE, syscall.MAP_ANON|syscall.MAP_PRIVATE))(t)
	defer func() { must.Pass(t, syscall.Munmap(page)) }()
	nowhere := unsafe.Pointer(&page[0])
	for i, torn := range []any{unsafe.String((*byte)(nowhere), 64), (*[]int)(nowhere), (**int)(nowhere), (*any)(nowhere)} {
		got, found := errors.AsType[*sharingError](Copy(&sharingError{7, map[string]any{"k": torn}}))
		if !found || got.Code != 7 || got.Value != nil {
			t.Errorf("value %d was not lost by itself", i)
		}
	}
}
