package rawsock

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/base/must"
)

func TestOnlyBBRIsReplaced(t *testing.T) {
	for given, want := range map[string]string{"bbr": "reno", "cubic": "cubic", "reno": "reno"} {
		t.Run(given, func(t *testing.T) {
			fd := must.Have(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))(t)
			defer unix.Close(fd)
			if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, given); err != nil {
				t.Skip("this kernel does not offer it: ", err)
			}
			KeepWindow(uintptr(fd))
			if got := must.Have(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION))(t); got != want {
				t.Errorf("the socket uses %s, want %s", got, want)
			}
		})
	}
}
