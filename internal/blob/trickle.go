package blob

import (
	"os"
	"time"
)

const (
	// syncEvery bounds what one sync writes, since a replica's log on the same disk waits for it.
	syncEvery = 512 << 10
	// gentleRate is the bytes a second that a machine in service takes in. At full
	// speed, decrypting and hashing a binary would take a gateway's whole core.
	gentleRate = 16 << 20
)

// trickle writes a file and, if gentle, sends it to its disk a little at a time.
type trickle struct {
	file     *os.File
	gentle   bool
	unsynced int
}

func (t *trickle) Write(p []byte) (int, error) {
	n, err := t.file.Write(p)
	if t.unsynced += n; err == nil && t.gentle && t.unsynced >= syncEvery {
		began := time.Now()
		err = t.file.Sync()
		time.Sleep(time.Duration(t.unsynced)*time.Second/gentleRate - time.Since(began))
		t.unsynced = 0
	}
	return n, err
}
