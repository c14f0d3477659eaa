package blob

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback has the disk begin on a part of a file. It does not wait as a sync
// would, for that keeps a one-core node's only processor from its requests.
func startWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE) // the final sync reports failures
}

// startReading asks the kernel to bring a file into memory, so that reads of it need not wait for the disk.
func startReading(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_WILLNEED) }
