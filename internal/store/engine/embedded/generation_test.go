package embedded

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
)

func TestIndexGrowsOnlyWhenItMustAndKeepsEveryMoment(t *testing.T) {
	const keys, writes = 100, 3 * fewBuckets
	g, key := newGeneration(), func(i int) []byte { return fmt.Append(nil, i%keys) }
	for i := range writes {
		if i == keys && cap(g.versions)+len(g.newest) > 2*fewBuckets {
			t.Errorf("%d rows have room for %d, in %d buckets", i, cap(g.versions), len(g.newest))
		}
		must.Pass(t, g.add(field.AppendBytes(field.AppendBytes(nil, key(i)), fmt.Sprint(i)), nil, keyRange{}))
	}
	if len(g.newest) < writes {
		t.Errorf("%d rows share %d buckets", writes, len(g.newest))
	}
	for i := range writes {
		if _, value := g.row(g.find(key(i), int32(i+2))); string(value) != fmt.Sprint(i) {
			t.Fatalf("just after write %d, its key had %q", i, value)
		}
	}
}

func TestStoringRestsOnlyWhileTheNextGenerationIsFarFromFull(t *testing.T) {
	m := newMachine(1 << 20)
	var rests []float64
	for !m.Full() {
		rests = append(rests, m.restRatio())
		must.Pass(t, m.young.add(field.AppendBytes(field.AppendBytes(nil, fmt.Sprint("k", len(rests))), make([]byte, 1<<10)), nil, keyRange{}))
	}
	if early, half := rests[len(rests)/10], rests[len(rests)/2]; rests[0] != longestRest || early <= 0 || early >= longestRest || half != 0 {
		t.Errorf("it rests for %v at first, %v at a tenth and %v at half", rests[0], early, half)
	}
	pauses := 0
	must.Pass(t, m.young.write(new(pebble.Batch), func() { pauses++ }))
	if pauses == 0 {
		t.Errorf("%d rows were written without a pause", len(rests))
	}
}

func TestABatchNeverOutgrowsItsFirstBuffer(t *testing.T) {
	m := newMachine(1 << 20)
	for i := 0; !m.Full(); i++ {
		rows := field.AppendBytes(field.AppendBytes(nil, fmt.Sprint("k", i)), make([]byte, i%200))
		must.Pass(t, m.young.add(rows, nil, keyRange{fmt.Sprintf("t%06d", 2*i), fmt.Sprintf("t%06d", 2*i+1)}))
	}
	size, batch := m.young.batchSize(), new(pebble.Batch)
	write, _ := m.Seal()
	must.Pass(t, write(batch))
	if got := batch.Repr(); cap(got) != size || len(got) < size*9/10 {
		t.Errorf("a buffer of %d bytes became %d of %d", size, len(got), cap(got))
	}
}

func TestARowThatComesAndGoesLeavesNoTombstone(t *testing.T) {
	g, batch := newGeneration(), new(pebble.Batch)
	for _, value := range []string{"locked", "written", "", "locked again", ""} {
		must.Pass(t, g.add(field.AppendBytes(field.AppendBytes(nil, "lock"), value), []byte{1}, keyRange{}))
		must.Pass(t, g.add(field.AppendBytes(field.AppendBytes(nil, "older"), value), nil, keyRange{}))
	}
	must.Pass(t, g.write(batch, func() {}))
	if batch.Count() != 1 {
		t.Errorf("the batch has %d entries, want only the tombstone of the older row", batch.Count())
	}
}

func TestRowsThatComeAndGoFillAGenerationAThirdAsFast(t *testing.T) {
	m := newMachine(1 << 20)
	for i := 0; !m.Full(); i++ {
		key := fmt.Sprint("k", i)
		must.Pass(t, m.young.add(field.AppendBytes(field.AppendBytes(nil, key), make([]byte, 100)), []byte{1}, keyRange{}))
		must.Pass(t, m.young.add(field.AppendBytes(field.AppendBytes(nil, key), ""), nil, keyRange{}))
	}
	if m.young.bytes/m.capacity != 3 {
		t.Errorf("a generation of %d bytes took %d", m.capacity, m.young.bytes)
	}
}
