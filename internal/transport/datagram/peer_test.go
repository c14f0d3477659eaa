package datagram

import (
	"slices"
	"strings"
	"testing"
)

type waitingText struct {
	peer *Peer
	text string
}

func (w *waitingText) Flush() { w.peer.Write([]byte(w.text)) }

func TestALinkTakesAlongWhatAnotherHasWaitingIfBothFit(t *testing.T) {
	const both = idSize + 2*lengthSize + len("urgent") + len("waiting")
	for size, want := range map[int][]string{both: {"urgent+waiting", "urgent"}, both - 1: {"urgent", "waiting", "urgent"}} {
		var packets []string
		peer := &Peer{write: func(packet []byte) {
			parts := []string{string(packet)}
			if le.Uint32(packet) == bundleID {
				parts = nil
				unbundle(packet[idSize:], func(datagram []byte) { parts = append(parts, string(datagram)) })
			}
			packets = append(packets, strings.Join(parts, "+"))
		}}
		urgent := &waitingText{peer, "urgent"}
		peer.Wait(&waitingText{peer, "waiting"})
		for range 2 {
			peer.Wait(urgent)
			peer.Share(urgent, size, urgent.Flush)
		}
		if !slices.Equal(packets, want) {
			t.Errorf("packets of %d bytes were %q, want %q", size, packets, want)
		}
	}
}

func TestABundleThatIsCutShortYieldsOnlyWholeDatagrams(t *testing.T) {
	const bundle = "\x03\x00one\x03\x00two"
	for size := range len(bundle) + 1 {
		var got []string
		unbundle([]byte(bundle[:size]), func(datagram []byte) { got = append(got, string(datagram)) })
		if want := []string{"one", "two"}[:size/5]; !slices.Equal(got, want) {
			t.Errorf("%d bytes gave %q", size, got)
		}
	}
}
