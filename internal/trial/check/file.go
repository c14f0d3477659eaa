package check

import (
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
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
	e := new(Evidence)
	if err := mode.NewDecoder(io.LimitReader(z, MaxFileBytes)).Decode(e); err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	for _, v := range e.Violations {
		if v == nil {
			return nil, errors.New("reading evidence: a violation is empty")
		}
	}
	return e, nil
}
