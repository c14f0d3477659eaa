//go:build !linux

package copied

import "os"

func anonymousFile() (*os.File, error) {
	file, err := os.CreateTemp("", "placewell-copied-tables")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func release([]byte) bool { return false }
