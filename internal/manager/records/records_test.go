package records

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const names = Family[string]("name")

func open(t testing.TB) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func command(t testing.TB, writes ...Write) []byte {
	encoded, err := Command(Current, writes...)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestWritesAreReadBack(t *testing.T) {
	state := open(t).NewIndexedBatch()
	for _, writes := range [][]Write{
		{names.Key(0).Set(""), names.Key(9).Set("nine"), names.Key(10).Set("ten"), Key[int]("names").Set(3)},
		{names.Key(9).Delete()},
	} {
		if result, err := (Machine{}).Apply(state, 1, command(t, writes...)); result != nil || err != nil {
			t.Fatal(result, err)
		}
	}
	if all, err := names.All(state); err != nil || !maps.Equal(all, map[uint64]string{0: "", 10: "ten"}) {
		t.Fatal(all, err)
	}
	if got, err := names.Key(9).Get(state); got != "" || err != nil {
		t.Fatal(got, err)
	}
}

func TestLaterFormatStopsTheReplica(t *testing.T) {
	if _, err := (Machine{}).Apply(open(t).NewIndexedBatch(), 1, []byte{byte(Current) + 1}); !errors.Is(err, ErrFormat) {
		t.Fatal(err)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(command(f, names.Key(1).Set("one"), Restored.Set(&Restore{ForgetStores: true})))
	f.Add(command(f, names.Key(1).Set("one"), Write{Key: "\xffraft"}))
	db := open(f)
	f.Fuzz(func(t *testing.T, command []byte) {
		state := db.NewIndexedBatch()
		defer state.Close()
		rejected, err := Machine{}.Apply(state, 1, command)
		if (rejected != nil || err != nil) && !state.Empty() {
			t.Fatalf("a command that gave %v, %v changed the state", rejected, err)
		}
		// Whatever was stored, reading it gives a value or an error.
		_, _ = names.All(state)
		_, _ = Restored.Get(state)
	})
}

func TestAValueThatSomeManagerCannotReadIsNotLogged(t *testing.T) {
	const list = Key[[]int]("list")
	command(t, list.Set(make([]int, MaxElements)))
	long := make([]int, MaxElements+1)
	if _, err := Command(Current, list.Set(long)); err == nil {
		t.Error("it was encoded")
	}
	logged, _ := Encode(long) // as the previous release did
	if got, err := Decode[[]int](logged); err != nil || len(got) != len(long) {
		t.Errorf("one that is in the log gives %d elements and %v", len(got), err)
	}
}
