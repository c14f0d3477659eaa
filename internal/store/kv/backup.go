package kv

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A backup is backupHeader, then frames of a length, a running checksum and an
// encoded Page, then an empty frame. Since format 3, the first page may be of sealSpace.
const (
	backupHeader = "placewell store backup 3\n"
	maxFrame     = 3 * MaxValue
	// sealSpace has one entry, which is not a record but the first shard's Inspection.Seal.
	sealSpace = "\x00seal"
)

// readableHeaders all have the same layout. The number rises whenever an earlier release would misread the records.
var readableHeaders = []string{"placewell store backup 1\n", "placewell store backup 2\n", backupHeader}

// ErrBadBackup marks a backup that is damaged, cut short or of another format.
var ErrBadBackup = errors.New("not a whole store backup")

// Backup writes the records of all the shards as they were at one instant during
// the call, while the store serves. It fails if a server that it reads from stops.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	return c.BackupSealed(ctx, w, func(seal []byte) ([]byte, error) { return seal, nil })
}

// BackupSealed is Backup with the seal that complete makes of the first shard's.
func (c *Client) BackupSealed(ctx context.Context, w io.Writer, complete func(seal []byte) ([]byte, error)) error {
	sameGeneration, err := c.KeepToGeneration(ctx)
	if err != nil {
		return fmt.Errorf("a backup needs every shard to serve: %w", err)
	}
	all, err := c.snapshots(ctx)
	if err != nil {
		return err
	}
	defer all.close()
	m := c.Map()
	first := c.inspect(ctx, m.ID(m.Present()[0]), m.Shards[m.Present()[0]])
	if !first.Answered() {
		return errors.New("the first shard stopped answering, so the backup must be taken again")
	}
	if first.Seal, err = complete(first.Seal); err != nil {
		return err
	}
	// The seal of another generation may deny that the snapshots hold fields which they do.
	if err := sameGeneration(ctx); err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	_, _ = out.WriteString(backupHeader) // A bufio.Writer keeps its first error.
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
	seal := Page{Next: Listing{From: Key{Space: sealSpace}}, Entries: []Entry{{Record: Record{Revision: 1, Value: first.Seal}}}}
	if err := frame(seal.Append(nil)); err != nil {
		return err
	}
	if err := all.pages(func(p *Page) error { return frame(p.Append(nil)) }); err != nil {
		return err
	}
	return errors.Join(frame(nil), out.Flush())
}

// Spaces lists the spaces that have records.
// Records reach their new shard before they leave the old, so two rounds within one layout miss none.
func (c *Client) Spaces(ctx context.Context) ([]string, error) {
	if len(c.routes.Load().links) == 0 {
		return nil, errNoShards
	}
	names := map[string]bool{}
	for asked := new(routes); asked.Layout() != c.Map().Layout(); {
		asked = c.routes.Load()
		for _, l := range slices.Repeat(asked.present, 2) {
			reply, err := repeat(ctx, l, OpSpaces, struct{}{})
			if err != nil {
				return nil, err
			}
			c.SetMap(reply.Map)
			for _, name := range reply.Names {
				names[string(name)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// CountRecords returns how many records a backup holds. It leaves out the runtime's notes
// on walks, indexes, jobs and schedules, which a store gets even while it waits for its restore.
func CountRecords(backup io.Reader) (records int, err error) {
	err = readBackup(backup, func(p *Page) error {
		if !strings.HasPrefix(p.Next.From.Space, "/") {
			records += len(p.Entries)
		}
		return nil
	})
	return records, err
}

// SealOfBackup returns the seal in a backup, or nil if it has none, and rewinds the backup.
func SealOfBackup(backup io.ReadSeeker) (seal []byte, _ error) {
	errStop := errors.New("only the first page is wanted")
	err := readPages(backup, func(p *Page) error {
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

// readBackup visits the pages of records.
func readBackup(backup io.Reader, visit func(*Page) error) error {
	return readPages(backup, func(p *Page) error {
		if p.Next.From.Space == sealSpace {
			return nil
		}
		return visit(p)
	})
}

func readPages(backup io.Reader, visit func(*Page) error) error {
	in := bufio.NewReader(backup)
	header := make([]byte, len(backupHeader))
	if _, err := io.ReadFull(in, header); err != nil || !slices.Contains(readableHeaders, string(header)) {
		return fmt.Errorf("%w: it does not start with %q", ErrBadBackup, backupHeader)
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

// readFrame returns nil for the last frame.
func readFrame(in io.Reader, sum *uint32) (*Page, error) {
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
	page := new(Page)
	return page, page.Parse(body)
}
