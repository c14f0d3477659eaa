package check

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// An evidence file is this line, and then the Evidence as CBOR in zstd.
const fileHeader = "placewell evidence 1\n"

// MaxFileBytes bounds an evidence file, compressed or not.
const MaxFileBytes = 2 << 30

// Save writes one host's evidence.
func (e *Evidence) Save(w io.Writer) error {
	if _, err := io.WriteString(w, fileHeader); err != nil {
		return err
	}
	z, err := zstd.NewWriter(w)
	if err != nil {
		return err
	}
	return errors.Join(cbor.NewEncoder(z).Encode(e), z.Close())
}

// Load reads what Save wrote. The result is only fit to be merged.
func Load(r io.Reader) (*Evidence, error) {
	header := make([]byte, len(fileHeader))
	if _, err := io.ReadFull(r, header); err != nil || string(header) != fileHeader {
		return nil, errors.New("not a trial's evidence of format 1")
	}
	z, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return nil, err
	}
	defer z.Close()
	mode, err := cbor.DecOptions{MaxArrayElements: MaxFileBytes - 1, MaxMapPairs: MaxFileBytes - 1, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		return nil, err
	}
	// A cbor.Decoder would scan all that it has after each read, which takes 20 times as long.
	e := new(Evidence)
	data, err := io.ReadAll(io.LimitReader(z, MaxFileBytes))
	if err == nil {
		err = mode.Unmarshal(data, e)
	}
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	for _, v := range e.Violations {
		if v == nil {
			return nil, errors.New("reading evidence: a violation is empty")
		}
	}
	return e, nil
}

// SaveFile is Save to a new file.
func (e *Evidence) SaveFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(e.Save(file), file.Close())
}

// LoadFile is Load from a file.
func LoadFile(path string) (*Evidence, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	e, err := Load(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return e, nil
}

// MergeFiles merges the files in order, while it decodes one more on each core.
func MergeFiles(paths []string) (*Evidence, error) {
	all, turn := NewEvidence(), make(chan struct{})
	close(turn)
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		mine, next := turn, make(chan struct{})
		turn = next
		g.Go(func() error {
			defer close(next)
			part, err := LoadFile(path)
			if <-mine; err == nil {
				all.Merge(part)
			}
			return err
		})
	}
	return all, g.Wait()
}
