package workload

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"
)

// Answer is the body of a response.
type Answer struct {
	Build  string `json:"build"`
	Digest string `json:"digest"`
	// Price is the same in every good build.
	Price  int64   `json:"price"`
	Counts []Count `json:"counts"`
}

// Count is the result of one state operation.
type Count struct {
	Table string `json:"table"`
	Key   string `json:"key"`
	Op    string `json:"op"`
	Count int64  `json:"count"`
	// MaxAge is as in State. No answer has it.
	MaxAge time.Duration `json:"-"`
}

// Expected is what a whole run of one request does.
type Expected struct {
	Digest string
	Price  int64
	// Runs counts the methods that run, the entry included.
	Runs int
	// Counts lists the state operations in path order, without their results.
	Counts []Count
}

// Expect works out a request's right answer from the given build. It shares no
// code with the generated program, so that each checks the other.
func (r *Route) Expect(build string, key int64, id string) Expected {
	w := walk{build: build, id: id}
	digest := w.run(r.Method, key, append(make([]byte, 0, 64), '0'))
	w.Digest = string(appendDigest(make([]byte, 0, 16), digest))
	w.Price = 100 + key%900
	return w.Expected
}

type walk struct {
	Expected
	build, id string
}

func (w *walk) run(m *Method, key int64, path []byte) uint64 {
	w.Runs++
	var buffer [160]byte
	if s := m.State; s != nil {
		record := w.id
		if s.By == "key" {
			record = strconv.FormatInt(key, 10)
		}
		w.Counts = append(w.Counts, Count{Table: s.Table, Key: record, Op: s.Op, MaxAge: s.MaxAge})
	}
	text := append(append(buffer[:0], w.build...), '|')
	text = append(append(text, m.FullName...), '|')
	text = append(strconv.AppendInt(text, key, 10), '|')
	text = append(append(text, w.id...), '|')
	head := len(text)
	for j, c := range m.Calls {
		for i := range c.Times {
			below := strconv.AppendInt(append(path, '.'), int64(j), 10)
			below = strconv.AppendInt(append(below, '.'), int64(i), 10)
			if c.Percent < 100 && int(fnv(append(append(below, '|'), w.id...))>>32%100) >= c.Percent {
				continue
			}
			if len(text) > head {
				text = append(text, ',')
			}
			text = appendDigest(text, w.run(c.Method, key+int64(i), below))
		}
	}
	return fnv(text)
}

func appendDigest(text []byte, digest uint64) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], digest)
	return hex.AppendEncode(text, raw[:])
}

// fnv is 64-bit FNV-1a. Unlike hash/fnv, it lets text stay on the stack.
func fnv(text []byte) uint64 {
	h := uint64(0xcbf29ce484222325)
	for _, b := range text {
		h = (h ^ uint64(b)) * 0x100000001b3
	}
	return h
}
