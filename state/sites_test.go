package state_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/typepb"

	"github.com/placewell/placewell/internal/base/must"
)

// A site marshals itself. Two builds of it have one name, so variables say which build is running, and with which encoding.
type site struct{ city, zip string }

var (
	knowsZip     bool
	siteEncoding encoding
)

// asBuild runs work as a build that has, or lacks, the zip code.
func asBuild(hasZip bool, work func()) {
	defer func(was bool) { knowsZip = was }(knowsZip)
	knowsZip = hasZip
	work()
}

func (s site) MarshalBinary() ([]byte, error) {
	if !knowsZip {
		s.zip = ""
	}
	return siteEncoding.write(s), nil
}

func (s *site) UnmarshalBinary(data []byte) error {
	if *s = siteEncoding.read(data); !knowsZip {
		s.zip = ""
	}
	return nil
}

// Understands implements state.Understander.
func (s site) Understands(stored []byte) bool {
	return siteEncoding.understands != nil && siteEncoding.understands(stored)
}

type encoding struct {
	write func(site) []byte
	read  func([]byte) site
	// understands is set if a build writes other bytes for a site that it has read whole.
	understands func([]byte) bool
}

// telling returns e with methods that say that they understand a site unless it has a zip code which they lack.
func (e encoding) telling() encoding {
	e.understands = func(stored []byte) bool { return knowsZip || e.read(stored).zip == "" }
	return e
}

func coded(write func(site) []byte, read func([]byte) site) encoding {
	return encoding{write: write, read: read}
}

func (s site) fields() map[string]string {
	fields := map[string]string{"city": s.city, "kind": "depot"}
	if knowsZip {
		fields["zip"] = s.zip
	}
	return fields
}

func byFields(marshal func(any) ([]byte, error), unmarshal func([]byte, any) error) encoding {
	return coded(
		func(s site) []byte { return must.Get(marshal(s.fields())) },
		func(data []byte) site {
			var fields map[string]string
			if err := unmarshal(data, &fields); err != nil {
				panic(err)
			}
			return site{fields["city"], fields["zip"]}
		},
	)
}

func gobMarshal(value any) ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(value)
	return buf.Bytes(), err
}

func gobUnmarshal(data []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode(value)
}

var jsonEncoding = byFields(json.Marshal, json.Unmarshal)

// encodings has the ways in which programs write such methods. Those of CBOR and gob write their map in any order.
var encodings = map[string]encoding{
	"json": jsonEncoding,
	"cbor": byFields(cbor.Marshal, cbor.Unmarshal).telling(),
	"gob":  byFields(gobMarshal, gobUnmarshal).telling(),
	"text": coded(
		func(s site) []byte { return []byte(strings.TrimSuffix(s.city+"|"+s.zip, "|")) },
		func(data []byte) site {
			city, zip, _ := strings.Cut(string(data), "|")
			return site{city, zip}
		},
	),
	"strings with their lengths": coded(
		func(s site) (data []byte) {
			for _, text := range []string{s.city, "PT", s.zip} {
				data = append(append(data, byte(len(text))), text...)
			}
			return bytes.TrimSuffix(data, []byte{0})
		},
		func(data []byte) site {
			zip := data[4+data[0]:]
			return site{string(data[1 : 1+data[0]]), string(zip[min(1, len(zip)):])}
		},
	),
	"numbered binary": coded(
		func(s site) []byte {
			if !knowsZip {
				return append([]byte{1, byte(len(s.city))}, s.city...)
			}
			return append([]byte{2, byte(len(s.city))}, s.city+s.zip+"\x00"...)
		},
		func(data []byte) site {
			return site{string(data[2 : 2+data[1]]), strings.TrimSuffix(string(data[2+data[1]:]), "\x00")}
		},
	).telling(),
	"protobuf without its unknown fields": coded(
		func(s site) []byte { return must.Get(proto.Marshal(&typepb.Field{Name: s.city, JsonName: s.zip})) },
		func(data []byte) site {
			var message typepb.Field
			if err := proto.Unmarshal(data, &message); err != nil {
				panic(err)
			}
			return site{message.GetName(), message.GetJsonName()}
		},
	),
	"with a nonce": coded(
		func(s site) []byte { return append([]byte(rand.Text()[:16]), jsonEncoding.write(s)...) },
		func(data []byte) site { return jsonEncoding.read(data[16:]) },
	).telling(),
	"padded": padded.telling(),
	"compressed": coded(
		func(s site) []byte {
			var buf bytes.Buffer
			compressor.Reset(&buf)
			must.Get(compressor.Write(jsonEncoding.write(s)))
			_ = compressor.Close() // A buffer does not fail.
			return buf.Bytes()
		},
		func(data []byte) site {
			return jsonEncoding.read(must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(data))))))
		},
	).telling(),
}

// padded stands for encryption: it writes other bytes each time, and always as many.
var padded = coded(
	func(s site) []byte { return fmt.Appendf(nil, "%s%-64s", rand.Text()[:16], jsonEncoding.write(s)) },
	func(data []byte) site { return jsonEncoding.read(data[16:]) },
)

var compressor = must.Get(gzip.NewWriterLevel(nil, gzip.HuffmanOnly))

func withEachEncoding(t *testing.T, test func(*testing.T)) {
	for name, e := range encodings {
		siteEncoding = e
		t.Run(name, test)
	}
	siteEncoding = jsonEncoding
}
