package copied

import "testing"

// A node writes this memory, and the builds of the last release read it. One that looked in another chain would call a record absent.
func TestKeysLieInTheChainsOfTheLastRelease(t *testing.T) {
	var s slot
	for key, crc := range map[string]uint32{"a": 0xe8b7be43, "abc": 0x352441c2, "123456789": 0xcbf43926, "hello": 0x3610a686} {
		if s.chainOf(key) != &s.chains[crc%chains] {
			t.Errorf("%q is not in chain %d", key, crc%chains)
		}
	}
}
