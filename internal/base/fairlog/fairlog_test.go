package fairlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func texts(l *Log) (all []string) {
	for _, kind := range l.Kinds() {
		for record := range kind.Records {
			all = append(all, string(record))
		}
	}
	return all
}

// weigh counts a branch's memory afresh.
func weigh(b *branch) (bytes int) {
	for _, chunk := range b.chunks {
		bytes += cap(chunk)
	}
	for _, twig := range b.twigs {
		bytes += branchBytes + weigh(twig)
	}
	return bytes
}

func TestAFloodPushesOutOnlyItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	name := func() string {
		letters := make([]byte, 8)
		for i := range letters {
			letters[i] = byte('a' + random.IntN(26))
		}
		return string(letters)
	}
	for what, flood := range map[string]func(int) string{
		"the same text":      func(int) string { return "charge: the bank is down" },
		"numbers":            func(i int) string { return fmt.Sprint("charge: order ", i, " was declined") },
		"names":              func(int) string { return "charge: customer " + name() + " has no card" },
		"a name comes first": func(int) string { return name() + " has no card" },
		"nothing but names":  func(int) string { return name() + " " + name() + " " + name() },
	} {
		t.Run(what, func(t *testing.T) {
			l := &Log{CapacityBytes: 256 << 10}
			add := func(text string) { l.Add([]byte(text), text, "POST /book") }
			add("charge: the disk is on fire")
			var last string
			for i := range 100_000 {
				if i == 50_000 {
					add("reserve: no such depot")
				}
				last = flood(i)
				add(last)
			}
			kept := texts(l)
			if !slices.Contains(kept, "charge: the disk is on fire") {
				t.Error("the early rare record has gone")
			}
			// Among texts that are all different, no text is rare.
			if what != "nothing but names" && !slices.Contains(kept, "reserve: no such depot") {
				t.Error("the late rare record has gone")
			}
			if !strings.Contains(what, "name") && !slices.Contains(kept, last) {
				t.Error("the flood's latest record has gone")
			}
			if bytes := weigh(&l.root); bytes != l.root.bytes || bytes > l.CapacityBytes || bytes < l.CapacityBytes/2 {
				t.Errorf("it holds %d bytes, and counts %d", bytes, l.root.bytes)
			}
		})
	}
}

func TestKindsAreASnapshot(t *testing.T) {
	l := &Log{CapacityBytes: 1 << 10}
	l.Add([]byte("first"), "")
	kinds := l.Kinds()
	for range 1000 {
		l.Add([]byte("later"), "")
	}
	l.Add(make([]byte, 2<<10), "too large")
	if got := slices.Collect(kinds[0].Records); len(got) != 1 || string(got[0]) != "first" || weigh(&l.root) > l.CapacityBytes {
		t.Errorf("got %q, in %d bytes", got, weigh(&l.root))
	}
}
