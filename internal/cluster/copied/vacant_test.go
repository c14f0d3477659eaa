package copied

import (
	"fmt"
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

func TestACopyWhoseRecordsGrowTakesLittleMoreThanThey(t *testing.T) {
	// The manual allows a table 8 MiB and 16 MiB beyond its records.
	const records, size, allowed = 2700, 100_000, 24 << 20
	memory, _ := open(t)
	w, value := memory.Add("t"), make([]byte, size+10)
	defer w.Remove()
	for i := range records {
		w.Put(kv.Change{Name: fmt.Append(nil, i), Value: value[:size]})
	}
	for i := 0; i < records; i += 9 {
		w.Put(kv.Change{Name: fmt.Append(nil, i), Value: value})
	}
	var wrong error
	if vacant := int64(w.end-firstWord)*wordBytes - w.Bytes(); vacant > allowed {
		wrong = fmt.Errorf("beside %d MiB of records, %d MiB are vacant", w.Bytes()>>20, vacant>>20)
	}
	knownbug.Expect(t, "copy-takes-an-eighth-more-memory", wrong)
}
