// Package backupfile is the format of the file that `placewell backup store` writes.
package backupfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/store/kv"
)

// A backup is a header with its format, then frames of a length, a running checksum and an
// encoded Page, then an empty frame. Since format 3, the first page may be of sealSpace.
//
// All formats have that layout. A file has the highest row format of its shards, since its records are their rows.
// Up to v0.9.0, no file said more than 3.
const (
	header   = "placewell store backup %d\n"
	maxFrame = 3 * kv.MaxValue
	// sealSpace has one entry, which is not a record but the first shard's Inspection.Seal.
	sealSpace = "\x00seal"
)

// ErrBadBackup marks a backup that is damaged, cut short or of another format.
var ErrBadBackup = errors.New("not a whole store backup")

// Write writes a whole backup of rows in a format. Pages must visit every record once, and may do so concurrently.
func Write(w io.Writer, format uint64, seal []byte, pages func(visit func(*kv.Page) error) error) error {
	out := bufio.NewWriter(w)
	_, _ = fmt.Fprintf(out, header, format) // A bufio.Writer keeps its first error.
	var (
		mu  sync.Mutex
		sum uint32
	)
	frame := func(page []byte) error {
		mu.Lock()
		defer mu.Unlock()
		sum = crc32.Update(sum, crc32.IEEETable, page)
		head := binary.BigEndian.AppendUint32(nil, uint32(len(page)))
		_, err := out.Write(append(binary.BigEndian.AppendUint32(head, sum), page...))
		return err
	}
	first := kv.Page{Next: kv.Listing{From: kv.Key{Space: sealSpace}}, Entries: []kv.Entry{{Record: kv.Record{Revision: 1, Value: seal}}}}
	if err := frame(first.Append(nil)); err != nil {
		return err
	}
	if err := pages(func(p *kv.Page) error { return frame(p.Append(nil)) }); err != nil {
		return err
	}
	return errors.Join(frame(nil), out.Flush())
}

// CountRecords returns how many records a backup holds. It leaves out the runtime's notes
// on walks, indexes, jobs and schedules, which a store gets even while it waits for its restore.
func CountRecords(backup io.Reader) (records int, err error) {
	err = Read(backup, func(p *kv.Page) error {
		if !strings.HasPrefix(p.Next.From.Space, "/") {
			records += len(p.Entries)
		}
		return nil
	})
	return records, err
}

// Seal returns the seal in a backup, or nil if it has none, and rewinds the backup.
func Seal(backup io.ReadSeeker) (seal []byte, _ error) {
	errStop := errors.New("only the first page is wanted")
	err := readPages(backup, func(p *kv.Page) error {
		if p.Next.From.Space == sealSpace && len(p.Entries) == 1 {
			seal = p.Entries[0].Value
		}
		return errStop
	})
	if err == nil || errors.Is(err, errStop) {
		_, err = backup.Seek(0, io.SeekStart)
	}
	return seal, err
}

// Read visits the pages of records.
func Read(backup io.Reader, visit func(*kv.Page) error) error {
	return readPages(backup, func(p *kv.Page) error {
		if p.Next.From.Space == sealSpace {
			return nil
		}
		return visit(p)
	})
}

func readPages(backup io.Reader, visit func(*kv.Page) error) error {
	in := bufio.NewReader(backup)
	if err := readHeader(in); err != nil {
		return err
	}
	var sum uint32
	for {
		page, err := readFrame(in, &sum)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrBadBackup, err)
		}
		if page == nil {
			return nil
		}
		if err := visit(page); err != nil {
			return err
		}
	}
}

func readHeader(in *bufio.Reader) error {
	var format uint64
	line, _ := in.ReadSlice('\n') // Whatever it has read is judged below.
	if _, err := fmt.Sscanf(string(line), header, &format); err != nil || format == 0 || fmt.Sprintf(header, format) != string(line) {
		return fmt.Errorf("%w: it does not start with %q", ErrBadBackup, strings.TrimSuffix(header, " %d\n"))
	}
	if format > kv.RowFormat {
		return fmt.Errorf("%w that %s can read: it has format %d, and needs the command and the servers of a later release", ErrBadBackup, release.Current, format)
	}
	return nil
}

// readFrame returns nil for the last frame.
func readFrame(in io.Reader, sum *uint32) (*kv.Page, error) {
	var head struct{ Size, Sum uint32 }
	if err := binary.Read(in, binary.BigEndian, &head); err != nil {
		return nil, err
	}
	if head.Size > maxFrame {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", head.Size, maxFrame)
	}
	body := make([]byte, head.Size)
	if _, err := io.ReadFull(in, body); err != nil {
		return nil, err
	}
	if *sum = crc32.Update(*sum, crc32.IEEETable, body); *sum != head.Sum {
		return nil, errors.New("a checksum does not match")
	}
	if len(body) == 0 {
		return nil, nil
	}
	page := new(kv.Page)
	return page, page.Parse(body)
}
