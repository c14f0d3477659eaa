package table

import (
	"encoding/base64"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// StoredForm is one form of a record, as an operator sees it.
type StoredForm struct {
	// Schema is its number, or as text the hash that an earlier release gave it, if no number is known for that.
	Schema any
	// Current is false for a form that the last write did not produce.
	Current bool
	// Value has only what package json can encode.
	Value any
}

// Inspect decodes a stored record with no declaration, since CBOR names its own fields. The
// first form is that of the last writer. Numbers is as in schema.History.
func Inspect(record []byte, numbers map[schema.ID]uint64) ([]StoredForm, error) {
	forms, err := parseRecord(record)
	if err != nil {
		return nil, err
	}
	var stored []StoredForm
	for _, f := range forms {
		value, err := plainValue(f.data)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
		stored = append(stored, StoredForm{f.nameIn(numbers), !f.stale, value})
	}
	return stored, nil
}

// nameIn returns StoredForm.Schema.
func (f form) nameIn(numbers map[schema.ID]uint64) any {
	if number, known := f.numberIn(numbers); known {
		return number
	}
	return fmt.Sprintf("%016x", uint64(f.hash))
}

// zoneMarks says of a zone's name whether it is the database's or only that of an offset, as CET can be either.
var zoneMarks = map[byte]string{zoneOfDatabase: "[_zone=database]", zoneOfOffset: "[_zone=fixed]"}

// suffix spells z as in RFC 9557. A name with a slash is the database's, and one with a space is not, so those need no mark.
func (z zone) suffix() string {
	hasSlash, hasSpace := strings.Contains(z.name, "/"), strings.Contains(z.name, " ")
	if isPlain := hasSlash != hasSpace && !strings.Contains(z.name, "]"); isPlain && hasSlash == (z.kind == zoneOfDatabase) {
		return "[" + z.name + "]"
	}
	return "[" + z.name + "]" + zoneMarks[z.kind]
}

// encodedKey is a map's key, still encoded, since a struct or an array can be one.
type encodedKey string

func (k *encodedKey) UnmarshalCBOR(data []byte) error {
	*k = encodedKey(data)
	return nil
}

// plainValue decodes one item. What JSON lacks, such as NaN or a key that is a struct, becomes text.
func plainValue(data []byte) (any, error) {
	if z, rest := readZone(data); z.name != "" {
		value, err := plainValue(rest)
		return plainText(fmt.Sprint(value) + z.suffix()), err
	}
	switch data[0] & cborMajor {
	case cborArray:
		var items []cbor.RawMessage
		err := decoding.Unmarshal(data, &items)
		values := make([]any, len(items))
		for i := 0; i < len(items) && err == nil; i++ {
			values[i], err = plainValue(items[i])
		}
		return values, err
	case cborMap:
		return plainMap(data)
	}
	var value any
	if err := decoding.Unmarshal(data, &value); err != nil {
		return cbor.Diagnose(data)
	}
	switch v := value.(type) {
	case string:
		return plainText(v), nil
	case nil, bool, uint64, int64, time.Time:
		return v, nil
	case big.Int:
		return &v, nil
	case []byte:
		return base64.StdEncoding.EncodeToString(v), nil
	case float64:
		if !math.IsNaN(v) && !math.IsInf(v, 0) {
			return v, nil
		}
	}
	return cbor.Diagnose(data)
}

// plainText quotes a string that is not UTF-8 as Go would, since JSON would replace its bytes. It also quotes one that would be taken for such.
func plainText(s string) string {
	if utf8.ValidString(s) && storedText(s) == s {
		return s
	}
	return strconv.Quote(s)
}

// storedText reverses plainText.
func storedText(plain string) string {
	if strings.HasPrefix(plain, `"`) {
		if s, err := strconv.Unquote(plain); err == nil && plainText(s) == plain {
			return s
		}
	}
	return plain
}

func plainMap(data []byte) (map[string]any, error) {
	var items map[encodedKey]cbor.RawMessage
	if err := decoding.Unmarshal(data, &items); err != nil {
		return nil, err
	}
	values := make(map[string]any, len(items))
	for key, item := range items {
		name, err := plainName([]byte(key))
		if err == nil {
			values[name], err = plainValue(item)
		}
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// plainName returns the name of a map's key in JSON.
func plainName(key []byte) (name string, err error) {
	if key[0]&cborMajor != cborText || decoding.Unmarshal(key, &name) != nil {
		name, err = cbor.Diagnose(key)
	}
	return plainText(name), err
}
