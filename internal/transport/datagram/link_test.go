package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// end is a link with an owner that does what package rpc does, over a simulated network.
type end struct {
	*Link
	t    rapid.TB
	peer *end
	now  *time.Duration
	// size is what TCP knows of the path, and carries, if set, is less.
	size, carries int

	// flying and stream are on their way to the peer.
	flying [][]byte
	stream []record
	// written and read count the stream's bytes.
	written, read uint64

	sent, delivered []byte
	datagrams       int
}

type record struct {
	repair, loss bool
	data         []byte
}

func (r record) size() uint64 { return uint64(1 + len(r.data)) }

func newPair(t rapid.TB, size int) (a, b *end) {
	now, secrets := new(time.Duration), [2][]byte{[]byte("one way"), []byte("the other")}
	a, b = &end{t: t, now: now, size: size}, &end{t: t, now: now, size: size}
	a.peer, b.peer = b, a
	for i, e := range []*end{a, b} {
		e.Link = NewLink(Config{SendSecret: secrets[i], ReceiveSecret: secrets[1-i], Size: func() int { return e.size }, Write: e.writeAll, Deliver: e.deliver})
	}
	return a, b
}

func (e *end) writeAll(datagrams []byte, size int) {
	for datagram := range slices.Chunk(datagrams, size) {
		e.write(datagram)
	}
}

func (e *end) write(datagram []byte) {
	if len(datagram) > e.size {
		e.t.Fatalf("a datagram of %d bytes is over the path's %d", len(datagram), e.size)
	}
	if e.carries != 0 && len(datagram) > e.carries {
		return
	}
	e.flying, e.datagrams = append(e.flying, slices.Clone(datagram)), e.datagrams+1
}

func (e *end) deliver(data []byte) error {
	if !bytes.HasPrefix(e.peer.sent[len(e.delivered):], data) {
		e.t.Fatalf("the %d bytes after the first %d are not the ones that were sent", len(data), len(e.delivered))
	}
	e.delivered = append(e.delivered, data...)
	return nil
}

// send reports whether the batch went as datagrams.
func (e *end) send(batch []byte) bool {
	e.sent = append(e.sent, batch...)
	if e.Send(batch, e.written, *e.now) {
		return true
	}
	e.useStream(record{data: batch})
	return false
}

func (e *end) useStream(r record) {
	add := func(r record) { e.stream, e.written = append(e.stream, r), e.written+r.size() }
	e.Repair(func(repair []byte) { add(record{repair: true, data: slices.Clone(repair)}) })
	add(r)
}

func (e *end) check(err error) {
	if err != nil {
		e.t.Fatal(err)
	}
	owed := e.TakeOwed()
	if owed.LossReport {
		e.useStream(record{loss: true})
	}
	if owed.Acknowledgement {
		e.Acknowledge()
	}
}

func (e *end) readRecord() {
	r := e.peer.stream[0]
	e.peer.stream, e.read = e.peer.stream[1:], e.read+r.size()
	switch {
	case r.repair:
		e.check(e.ReceiveRepair(r.data))
	case r.loss:
		e.NoteLoss()
		e.useStream(record{})
	default:
		e.check(e.deliver(r.data))
	}
	e.check(e.Streamed(e.read))
}

// settle passes on all that is on its way, in order, and loses the datagrams that lose picks.
func settle(a *end, lose func() bool) {
	for b := a.peer; len(a.flying)+len(a.stream)+len(b.flying)+len(b.stream) > 0; a, b = b, a {
		for len(a.flying) > 0 {
			datagram := a.flying[0]
			a.flying = a.flying[1:]
			if !lose() {
				b.check(b.Receive(datagram))
			}
		}
		for len(a.stream) > 0 {
			b.readRecord()
		}
	}
}

func none() bool { return false }

func openPair(t rapid.TB, size int) (a, b *end) {
	a, b = newPair(t, size)
	a.send([]byte("call"))
	b.send([]byte("reply"))
	settle(a, none)
	a.datagrams, b.datagrams = 0, 0
	return a, b
}

func TestEveryByteArrivesOnceAndInOrderWhateverTheNetworkDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := openPair(t, rapid.SampledFrom([]int{MinSize, 1448, MaxSize}).Draw(t, "size"))
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		troubleEvery := rapid.SampledFrom([]int{3, 20, 200}).Draw(t, "trouble")
		var seen [2][][]byte
		for range 600 {
			side := random.IntN(2)
			from := []*end{a, b}[side]
			to, trouble := from.peer, random.IntN(troubleEvery) == 0
			switch step := random.IntN(10); {
			case step < 3:
				batch := make([]byte, 1+random.IntN([]int{40, 40, 400, 3000, 2 * MaxBatch}[random.IntN(5)]))
				_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(batch)
				from.send(batch)
			case step < 7 && len(from.flying) > 0:
				at := 0
				if trouble {
					at = random.IntN(len(from.flying))
				}
				datagram := from.flying[at]
				from.flying, seen[side] = slices.Delete(from.flying, at, at+1), append(seen[side], slices.Clone(datagram))
				if trouble && random.IntN(2) == 0 {
					datagram[random.IntN(len(datagram))] ^= 1 << random.IntN(8)
				}
				to.check(to.Receive(datagram))
			case step < 9 && len(from.stream) > 0:
				to.readRecord()
			case trouble && len(seen[side]) > 0: // a replay, to the peer and back to the sender
				old := seen[side][random.IntN(len(seen[side]))]
				to.check(to.Receive(slices.Clone(old)))
				from.check(from.Receive(slices.Clone(old)))
			default:
				*a.now += time.Duration(random.IntN(200)) * time.Millisecond
			}
		}
		// A ping and its answer must repair everything, with no more datagrams.
		a.useStream(record{})
		b.useStream(record{})
		settle(a, func() bool { return true })
		if len(a.delivered) != len(b.sent) || len(b.delivered) != len(a.sent) {
			t.Fatalf("%d of %d bytes arrived, and %d of %d", len(b.delivered), len(a.sent), len(a.delivered), len(b.sent))
		}
	})
}

func TestACallTakesTwoPacketsHoweverQuietTheLink(t *testing.T) {
	a, b := openPair(t, 1448)
	const calls = 1000
	streamed := a.written + b.written
	for range calls {
		*a.now += time.Minute
		a.send(make([]byte, 300))
		settle(a, none)
		b.send(make([]byte, 300))
		settle(a, none)
	}
	if a.datagrams+b.datagrams != 2*calls || a.written+b.written != streamed {
		t.Errorf("%d calls took %d datagrams, and %d bytes of the stream", calls, a.datagrams+b.datagrams, a.written+b.written-streamed)
	}
}

func TestALinkThatIsUsedOneWayIsSeldomAcknowledged(t *testing.T) {
	a, b := openPair(t, 1448)
	for range 10_000 {
		if !a.send(make([]byte, 50)) {
			t.Fatal("a notice went on the stream")
		}
		settle(a, none)
	}
	if b.datagrams > 10_000*50/acknowledgeAfter {
		t.Errorf("it took %d acknowledgements", b.datagrams)
	}
}

func TestAGapIsRepairedWithoutAPing(t *testing.T) {
	a, b := openPair(t, 1448)
	a.send([]byte("lost"))
	a.flying = nil
	a.send([]byte("next"))
	settle(a, none)
	if !bytes.Equal(b.delivered, a.sent) {
		t.Errorf("%q arrived of %q", b.delivered, a.sent)
	}
}

func TestALossIsCountedAtBothEnds(t *testing.T) {
	a, _ := openPair(t, 1448)
	allBefore, lostBefore := Counts()
	a.send([]byte("arrives"))
	settle(a, none)
	if all, lost := Counts(); all-allBefore != 2 || lost != lostBefore {
		t.Errorf("a datagram that arrived counted %d times, with %d losses", all-allBefore, lost-lostBefore)
	}
	a.send([]byte("lost"))
	a.send([]byte("lost too"))
	a.flying = nil
	a.send([]byte("next"))
	settle(a, none)
	if _, lost := Counts(); lost-lostBefore != 2 {
		t.Errorf("one gap counted as %d losses", lost-lostBefore)
	}
}

func TestUnderLossTheStreamTakesOverUntilItEnds(t *testing.T) {
	for _, percent := range []int{2, 30, 100} {
		a, _ := openPair(t, 1448)
		random := rand.New(rand.NewPCG(1, 2))
		// run sends 1,000 batches a second for a minute, and returns the datagrams of its second half.
		run := func(lose func() bool) int {
			for i := range 60_000 {
				*a.now += time.Millisecond
				if i == 30_000 {
					a.datagrams = 0
				}
				a.send([]byte("batch"))
				if i%100 == 0 {
					a.useStream(record{})
				}
				settle(a, lose)
			}
			return a.datagrams
		}
		if lossy := run(func() bool { return random.IntN(100) < percent }); lossy > 300 {
			t.Errorf("with %d%% loss it still sent %d datagrams in 30 s", percent, lossy)
		}
		if healed := run(none); healed < 29_000 {
			t.Errorf("after %d%% loss had ended, only %d of 30,000 batches were datagrams", percent, healed)
		}
	}
}

func TestKeysChangeWithoutALoss(t *testing.T) {
	a, b := openPair(t, 1448)
	for generation := range uint64(3) {
		a.sender.packet = (generation+1)<<generationShift - 3
		for range 6 {
			a.send([]byte("batch"))
			settle(a, none)
		}
	}
	if !bytes.Equal(b.delivered, a.sent) || a.datagrams != 18 || b.receiver.keys.generation != 3 {
		t.Errorf("%d of %d bytes arrived in %d datagrams, at generation %d", len(b.delivered), len(a.sent), a.datagrams, b.receiver.keys.generation)
	}
}

func TestADatagramHidesItsData(t *testing.T) {
	a, _ := openPair(t, 1448)
	if !a.send([]byte("a card's number")) || bytes.Contains(a.flying[0], []byte("card")) {
		t.Errorf("it sent %q", a.flying)
	}
}
