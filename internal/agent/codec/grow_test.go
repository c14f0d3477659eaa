package codec

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/transport/buffer"
)

func TestALargeMessageLeavesItsCallersBufferAloneAndOwnsItsOwn(t *testing.T) {
	type part struct {
		Name  string
		Bytes []byte
		Tags  map[string]int
	}
	parts := make([]part, 3000)
	for i := range parts {
		parts[i] = part{fmt.Sprint(i), bytes.Repeat([]byte{byte(i)}, i%700), map[string]int{fmt.Sprint(i): i}}
	}
	c, given := must.Have(For[[]part]())(t), append(buffer.Get(leastPooled).B, "head"...)
	encoded := must.Have(c.Append(given, &parts))(t)
	for size := leastPooled; size <= 4*len(encoded); size *= 2 {
		for range 3 {
			lent := buffer.Get(size).B
			clear(lent[:cap(lent)])
		}
	}
	var decoded []part
	must.Pass(t, c.Decode(encoded[len(given):], &decoded))
	if string(given) != "head" || !bytes.HasPrefix(encoded, given) || !reflect.DeepEqual(decoded, parts) {
		t.Errorf("the pool lent a buffer that was in use; the caller's has %q", given)
	}
}
