package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/replica/frame"
)

// A segment is its magic, a frame with the valid length of the segment before
// it, and a frame for each record. Frames are salted with the segment's number,
// so what a reused file held before reads as the end.
const magic = "placewell log 1\n"

// Record is one atomic change to the log.
type Record struct {
	Reset   bool // discard every earlier entry
	Hard    consensus.Hard
	Entries []*pb.Entry // consecutive; they replace any from their first index on
}

func (r Record) append(buf []byte) []byte {
	var first uint64
	if len(r.Entries) > 0 {
		first = r.Entries[0].GetIndex()
	}
	buf = field.AppendUints(buf, field.Flags(r.Reset), r.Hard.Term, r.Hard.Vote, r.Hard.Commit, first)
	for _, e := range r.Entries {
		buf = field.AppendBytes(field.AppendUints(buf, e.GetTerm()), e.Data)
	}
	return buf
}

var errRecord = errors.New("malformed record")

func parseRecord(payload []byte) (r Record, err error) {
	in := field.Read(payload)
	in.Flags(&r.Reset)
	r.Hard.Term, r.Hard.Vote, r.Hard.Commit = in.Uint(), in.Uint(), in.Uint()
	for index := in.Uint(); in.More(); index++ {
		if index == 0 {
			return r, errRecord
		}
		r.Entries = append(r.Entries, &pb.Entry{Term: new(in.Uint()), Index: new(index), Data: in.Bytes()})
	}
	if in.End() != nil {
		return r, errRecord
	}
	return r, nil
}

func appendHeader(buf []byte, number uint64, previous int64) []byte {
	return frame.Append(append(buf, magic...), number, func(b []byte) []byte {
		return binary.BigEndian.AppendUint64(b, uint64(previous))
	})
}

// parseSegment returns a segment's records, how many bytes they end at, and the
// same length for the segment before it. A bad frame is the end.
func parseSegment(data []byte, number uint64) (records []Record, length, previous int64, err error) {
	body, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok {
		return nil, 0, 0, fmt.Errorf("it does not begin with %q: damaged, or from a newer Placewell", magic)
	}
	r := bytes.NewReader(body)
	header, err := frame.Read(r, number, 8, nil)
	if err != nil || len(header) != 8 {
		return nil, 0, 0, errors.New("its header is damaged")
	}
	for {
		length = int64(len(data) - r.Len())
		payload, end := frame.Read(r, number, r.Len(), nil)
		if end != nil {
			return records, length, int64(binary.BigEndian.Uint64(header)), nil
		}
		record, err := parseRecord(payload)
		if err != nil {
			return nil, 0, 0, err
		}
		records = append(records, record)
	}
}
