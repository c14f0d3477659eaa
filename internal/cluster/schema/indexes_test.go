package schema

import "testing"

// Ending an epoch needs every shard, which a process that starts later must not wait for.
func TestNoEpochIsLeftToEndOnceItsReadersHaveGone(t *testing.T) {
	var c Catalog
	for i, indexes := range [][]string{{IndexName("Owner", 0)}, nil} {
		c.admit(uint64(i+1), []Table{{Name: "cargo", Forms: []Form{{ID: 7, Fields: []Field{{Type: "struct"}}}}, Writable: 1, Indexes: indexes}}, Consent{})
		c.Cut(uint64(i + 1))
	}
	before := c.Clone()
	c.Gone(1)
	if was, is := before.Policy(2).Uses["cargo"].Ends, c.Policy(2).Uses["cargo"].Ends; len(was) != 1 || len(is) != 0 {
		t.Errorf("version 2 must end %v beside version 1, and %v afterwards", was, is)
	}
}
