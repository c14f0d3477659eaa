package table

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// Invariant: an exported value and the program's types determine the stored bytes.
//
// A type says whether a string is text or bytes, and whether a number is a float. But methods for CBOR may write anything, so
// what they wrote is spelled as in exact.go, and the line says so. Without that mark, an import cannot tell 20 from 20.0 there.

// An Exported is a record as `placewell export` prints it after its key.
type Exported struct {
	Schema any  `json:"schema"`
	Exact  bool `json:"exact,omitempty"`
	Value  any  `json:"value"`
}

// Export describes a stored record. Numbers is as in schema.History, and layouts is by the number of a schema.
func Export(record []byte, numbers map[schema.ID]uint64, layouts map[uint64]*schema.Layout) (Exported, error) {
	forms, err := parseRecord(record)
	if err != nil {
		return Exported{}, err
	}
	line, data := Exported{Schema: forms[0].nameIn(numbers)}, forms[0].data
	if err := decoding.Wellformed(data); err != nil {
		return line, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	var layout *schema.Layout
	if number, known := line.Schema.(uint64); known {
		layout = layouts[number]
	}
	var e exporter
	if line.Value, err = e.value(layout, data); errors.Is(err, errNotBinary) {
		e = exporter{allCBOR: true}
		line.Value, err = e.value(layout, data)
	}
	if line.Exact = e.exact; errors.Is(err, errNoLayout) {
		line.Exact = false
		line.Value, err = plainValue(data)
	}
	if err != nil {
		return line, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return line, nil
}

var (
	errNoLayout = errors.New("the managers do not know some field of the record")
	// errNotBinary shows that a layout comes from a build of v0.9.0 or older, which did not say which methods a type has.
	errNotBinary = errors.New("the item does not come from MarshalBinary")
)

// An exporter reads CBOR that is known to be well formed.
type exporter struct {
	// allCBOR takes all methods for those of CBOR.
	allCBOR bool
	// exact is set once it has spelled something as in exact.go.
	exact bool
}

func (e *exporter) value(l *schema.Layout, data []byte) (any, error) {
	switch major := data[0] & cborMajor; {
	case l == nil:
		return nil, errNoLayout
	case l.IsPointer && data[0] != cborNull:
		return e.value(l.Elem, data)
	case l.Marshals:
		return e.marshalled(l, data)
	case l.IsStruct() && major == cborMap:
		entries, err := entriesOf(data)
		values := make(map[string]any, len(entries))
		for i := 0; i < len(entries) && err == nil; i++ {
			values[plainText(entries[i].name)], err = e.value(l.Member(entries[i].name), entries[i].value)
		}
		return values, err
	case l.Elem != nil && major == cborArray:
		var items []cbor.RawMessage
		err := decoding.Unmarshal(data, &items)
		values := make([]any, len(items))
		for i := 0; i < len(items) && err == nil; i++ {
			values[i], err = e.value(l.Elem, items[i])
		}
		return values, err
	case l.Elem != nil && major == cborMap:
		return e.mapping(l, data)
	}
	return plainValue(data)
}

func (e *exporter) marshalled(l *schema.Layout, data []byte) (any, error) {
	z, rest := readZone(data)
	switch isBytes := rest[0]&cborMajor == cborBytes; {
	case l.CBOR || e.allCBOR && z.name == "":
		e.exact = true
		return exactJSON(data), nil
	case !isBytes && !e.allCBOR:
		return nil, errNotBinary
	}
	return plainValue(data)
}

func (e *exporter) mapping(l *schema.Layout, data []byte) (map[string]any, error) {
	d := decoder{data: data}
	n, err := d.head(cborMap)
	values := make(map[string]any, n)
	for ; n > 0 && err == nil; n-- {
		var key, elem []byte
		if key, err = d.item(); err == nil {
			elem, err = d.item()
		}
		if err == nil {
			values[e.name(l.Key, key)], err = e.value(l.Elem, elem)
		}
	}
	return values, err
}

// name returns the name of a map's key in JSON.
func (e *exporter) name(layout schema.KeyLayout, key []byte) string {
	name, err := plainName(key)
	switch major := key[0] & cborMajor; {
	case err != nil || layout == schema.MixedKey:
	case layout == schema.PlainKey:
		if major == cborText || !strings.Contains(name, `\`) { // An escape within a struct could be taken for plainText's.
			return name
		}
	case string(appendExactName(nil, name)) == string(key):
		e.exact = e.exact || major != cborBytes
		return name
	}
	e.exact = true
	return rawName + base64.StdEncoding.EncodeToString(key)
}
