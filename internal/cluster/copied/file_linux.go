package copied

import (
	"os"

	"golang.org/x/sys/unix"
)

func anonymousFile() (*os.File, error) {
	const name = "placewell-copied-tables"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// release gives back whole pages, which read as zeros from then on.
func release(pages []byte) bool { return unix.Madvise(pages, unix.MADV_REMOVE) == nil }
