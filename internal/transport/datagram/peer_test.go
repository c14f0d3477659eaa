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

func (w *waitingText) Flush() { w.peer.Write([]byte(w.text), MaxSize) }

func TestALinkTakesAlongWhatAnotherHasWaitingIfBothFit(t *testing.T) {
	const both = idSize + 2*lengthSize + len("urgent") + len("waiting")
	for size, want := range map[int][]string{both: {"urgent+waiting", "urgent"}, both - 1: {"urgent", "waiting", "urgent"}} {
		var packets []string
		peer := &Peer{write: func(packet []byte, _ int) {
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

func TestOnlyTheLastOfSeveralDatagramsSharesAPacket(t *testing.T) {
	const size = 20
	var packets []string
	peer := &Peer{write: func(datagrams []byte, size int) {
		for packet := range slices.Chunk(datagrams, size) {
			packets = append(packets, string(packet))
		}
	}}
	full := strings.Repeat("x", size)
	peer.Wait(&waitingText{peer, "wait"})
	peer.Share(nil, size, func() { peer.Write([]byte(full+full+"end"), size) })
	if want := []string{full, full, "\x00\x00\x00\x00\x03\x00end\x04\x00wait"}; !slices.Equal(packets, want) {
		t.Errorf("the packets were %q, want %q", packets, want)
	}
}
