package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/backup/archive"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// These tests run the timescales of some shards on simulated clocks, and ask a real archive which instants it offers.

const (
	millisecond, second = int64(1_000), int64(1_000_000)
	// The simulation has a commit of each shard in about every fourth step.
	simulatedStep = 2 * millisecond
	firstDate     = int64(1_800_000_000) * second
)

type simulatedServer struct {
	*timescales
	// monotonic advances by rate for each step, and the host's clock is ahead of it by offset.
	monotonic, rate, offset int64
	down                    bool
}

func (s *simulatedServer) host() kv.Instant { return kv.Instant(s.monotonic + s.offset) }

type simulatedCommit struct {
	instant kv.Instant
	real    int64
}

type simulatedShard struct {
	servers []*simulatedServer
	leader  *simulatedServer
	elected bool
	// heard has the offset of each shard's time as the leader last heard it. It dates by the highest.
	heard      map[*simulatedShard]int64
	commits    []simulatedCommit
	agreements []kv.Agreement
}

type simulatedStore struct {
	*rand.Rand
	real   int64
	shards []*simulatedShard
	// delay is that of a message between two shards, which is lost if they are cut apart.
	delay int64
	cut   bool
	due   map[int64][]func()
}

func newSimulatedStore(seed uint64, shards int) *simulatedStore {
	w := &simulatedStore{Rand: rand.New(rand.NewPCG(seed, 0)), due: map[int64][]func(){}}
	for range shards {
		shard := &simulatedShard{commits: make([]simulatedCommit, 1), agreements: make([]kv.Agreement, 1)}
		for range 3 {
			monotonic := w.Int64N(1000*second) - 1<<61
			shard.servers = append(shard.servers, &simulatedServer{new(timescales), monotonic, simulatedStep, firstDate - monotonic, false})
		}
		shard.elect(shard.servers[0])
		w.shards = append(w.shards, shard)
	}
	return w
}

func (s *simulatedShard) elect(leader *simulatedServer) {
	s.leader, s.elected, s.heard = leader, true, map[*simulatedShard]int64{}
}

// time returns that which most of the shard's servers have reached.
func (s *simulatedShard) time() int64 {
	times := []kv.Instant{s.servers[0].host(), s.servers[1].host(), s.servers[2].host()}
	slices.Sort(times)
	return int64(times[1])
}

func (s *simulatedShard) setClocks(by time.Duration) {
	for _, server := range s.servers {
		server.offset += by.Microseconds()
	}
}

func (s *simulatedShard) stop() {
	for _, server := range s.servers {
		server.down = true
	}
}

func (s *simulatedShard) start() {
	for _, server := range s.servers {
		server.down, server.timescales = false, new(timescales)
	}
	s.elect(s.leader)
}

func (w *simulatedStore) after(delay int64, do func()) {
	if delay == 0 {
		do()
	} else {
		w.due[w.real+delay] = append(w.due[w.real+delay], do)
	}
}

// run returns the real time in the middle of the run.
func (w *simulatedStore) run(d time.Duration) (middle int64) {
	middle = w.real + d.Microseconds()/2
	for end := w.real + d.Microseconds(); w.real < end; {
		w.real += simulatedStep
		for _, shard := range w.shards {
			for _, server := range shard.servers {
				server.monotonic += server.rate
			}
		}
		for _, do := range w.due[w.real] {
			do()
		}
		delete(w.due, w.real)
		for _, shard := range w.shards {
			if !shard.leader.down && w.IntN(4) == 0 {
				w.commit(shard)
			}
		}
	}
	return middle
}

// commit follows server.date and server.agree.
func (w *simulatedStore) commit(s *simulatedShard) {
	leader, previous := s.leader, s.commits[len(s.commits)-1].instant
	for _, other := range w.shards {
		quick := !w.cut && w.delay == 0 && !other.servers[1].down
		if other == s || s.elected && quick {
			s.heard[other] = other.time() - leader.monotonic
		}
	}
	timeOfDay := kv.Instant(0)
	for _, offset := range s.heard {
		timeOfDay = max(timeOfDay, kv.Instant(leader.monotonic+offset))
	}
	instant, last := max(previous+1, timeOfDay, leader.least(leader.monotonic)), s.agreements[len(s.agreements)-1]
	if next := leader.agree(last, dating{position{previous, instant}, timeOfDay, leader.monotonic, s.elected}); next != last {
		s.agreements = append(s.agreements, next)
	}
	s.commits, s.elected = append(s.commits, simulatedCommit{instant, w.real}), false
	if !leader.mustRead(leader.monotonic) {
		return
	}
	for _, other := range w.shards {
		for _, server := range other.servers {
			w.read(s, other, server)
		}
	}
}

func (w *simulatedStore) read(by, of *simulatedShard, server *simulatedServer) {
	leader, asker, heard, sent, delay := by.leader, by.leader.timescales, by.heard, by.leader.monotonic, w.delay
	if by == of {
		delay = 0
	} else if w.cut {
		return
	}
	w.after(delay, func() {
		if server.down {
			return
		}
		reached, reading := of.time(), server.readAt(server.host(), server.monotonic, 0)
		w.after(delay, func() {
			heard[of] = reached - leader.monotonic
			asker.note(reading, sent, leader.monotonic)
		})
	})
}

// catalog puts the shards' agreements in an archive, in which every shard has every instant.
func (w *simulatedStore) catalog(t *testing.T) archive.Catalog {
	a, empty := must.Have(archive.Open(manage.BackupTarget{Location: t.TempDir()}))(t), t.TempDir()
	must.Pass(t, a.Claim(t.Context(), archive.Owner{}))
	for i, s := range w.shards {
		chain := archive.ChainName(kv.Settings{Map: new(kv.Map), Index: i}, 1, 1)
		must.Pass(t, a.PutBase(t.Context(), chain, archive.Base{Instant: s.commits[1].instant}, empty))
		must.Pass(t, a.PutSegment(t.Context(), chain, archive.Segment{Last: 1, Instant: s.commits[len(s.commits)-1].instant, State: archive.Serving}, nil))
		must.Pass(t, a.NoteNeed(t.Context(), chain, 0, kv.ShardSet("111"[:len(w.shards)])))
		for _, agreed := range s.agreements[1:] {
			must.Pass(t, a.NoteAgreement(t.Context(), chain, agreed))
		}
	}
	return must.Have(a.Catalog(t.Context(), archive.EveryShard))(t)
}

// disorder returns the most real time by which a commit that a restore keeps came after one that it loses, at any instant of some periods.
func (w *simulatedStore) disorder(periods []kv.Period) (worst time.Duration) {
	for _, keeper := range w.shards {
		for _, loser := range w.shards {
			lost, period := 0, 0
			for _, kept := range keeper.commits {
				for period < len(periods) && periods[period].To < kept.instant {
					period++
				}
				if period == len(periods) {
					break
				}
				at := max(kept.instant, periods[period].From)
				for lost < len(loser.commits) && loser.commits[lost].instant <= at {
					lost++
				}
				if lost < len(loser.commits) {
					worst = max(worst, time.Duration(kept.real-loser.commits[lost].real)*time.Microsecond)
				}
			}
		}
	}
	return worst
}

// instantAt returns that of the first shard's last commit before a real time.
func (w *simulatedStore) instantAt(moment int64) (instant kv.Instant) {
	for _, c := range w.shards[0].commits {
		if c.real <= moment {
			instant = c.instant
		}
	}
	return instant
}

// orderKnownTo is the manual's figure, apart from the round trip between shards.
const orderKnownTo = 10 * time.Millisecond

func TestNoInstantIsOfferedAtWhichTheShardsOrderIsWrong(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(w *simulatedStore){
		"a clock is set forward":          func(w *simulatedStore) { w.shards[1].setClocks(time.Hour) },
		"a clock is set a little forward": func(w *simulatedStore) { w.shards[1].setClocks(40 * time.Millisecond) },
		"a clock is set during a cut":     func(w *simulatedStore) { w.cut = true; w.shards[1].setClocks(time.Second) },
		"a leader begins during a cut": func(w *simulatedStore) {
			w.shards[1].setClocks(time.Hour)
			w.run(5 * time.Second)
			w.cut = true
			w.shards[0].elect(w.shards[0].servers[1])
		},
		"a clock is set forward and back": func(w *simulatedStore) {
			w.shards[1].setClocks(time.Hour)
			w.run(3 * time.Second)
			w.shards[1].setClocks(-time.Hour)
		},
		"a faster clock is behind a slow link": func(w *simulatedStore) { w.delay = 200 * millisecond; w.shards[1].setClocks(time.Second) },
		"a clock is slewed": func(w *simulatedStore) {
			for _, rate := range []int64{simulatedStep * 13 / 12, simulatedStep} {
				for _, server := range w.shards[1].servers {
					server.rate = rate
				}
				w.run(5 * time.Second)
			}
		},
		"a clock is slewed during a cut": func(w *simulatedStore) {
			w.cut = true
			for _, rate := range []int64{simulatedStep * 13 / 12, simulatedStep * 11 / 12, simulatedStep} {
				for _, server := range w.shards[1].servers {
					server.rate = rate
				}
				w.run(35 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSimulatedStore(1, 2)
			before := w.run(6500 * time.Millisecond)
			fault(w)
			w.run(4 * time.Second)
			w.cut, w.delay = false, 0
			w.run(4 * time.Second)
			after := w.run(2 * time.Second)
			catalog := w.catalog(t)
			if unchecked := w.disorder(catalog.InAnyOrder().Periods()); unchecked <= 2*orderKnownTo {
				t.Fatalf("the fault put the commits out of order by only %v", unchecked)
			}
			if worst := w.disorder(catalog.Periods()); worst > orderKnownTo {
				t.Errorf("in the periods %v, a commit is kept that came %v after one that is lost", catalog.Periods(), worst)
			}
			if !catalog.Restores(w.instantAt(before)) || !catalog.Restores(w.instantAt(after)) {
				t.Errorf("only %v are offered, and not both %v and %v", catalog.Periods(), w.instantAt(before), w.instantAt(after))
			}
		})
	}
}

func TestOrdinaryFaultsLeaveEveryInstantOffered(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"true clocks": 0, "one shard's are ahead": 3 * time.Millisecond} {
		for fault, cause := range map[string]func(w *simulatedStore){
			"every leader changes": func(w *simulatedStore) {
				for _, s := range w.shards {
					s.leader.down = true
				}
				w.run(2 * time.Second)
				for _, s := range w.shards {
					s.elect(s.servers[1])
				}
			},
			"a shard is down":            func(w *simulatedStore) { w.shards[1].stop(); w.run(70 * time.Second); w.shards[1].start() },
			"the shards are cut briefly": func(w *simulatedStore) { w.cut = true; w.run(20 * time.Second); w.cut = false },
			"the zones are far apart":    func(w *simulatedStore) { w.delay = 20 * millisecond },
		} {
			t.Run(name+", and "+fault, func(t *testing.T) {
				t.Parallel()
				w := newSimulatedStore(1, 3)
				w.shards[2].setClocks(skew)
				w.run(3 * time.Second)
				cause(w)
				w.run(5 * time.Second)
				if periods := w.catalog(t).Periods(); len(periods) != 1 || periods[0].From > w.instantAt(2*second) || periods[0].To < w.instantAt(w.real-second) {
					t.Errorf("of the instants from %v to %v, %v are offered", w.instantAt(second), w.instantAt(math.MaxInt64), periods)
				}
			})
		}
	}
}

func TestRandomFaultsOfClocksAndLinksReorderNoRestore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newSimulatedStore(seed, 2+int(seed%2))
			for range 12 {
				w.run(time.Duration(w.IntN(4000)+100) * time.Millisecond)
				switch s := w.shards[w.IntN(len(w.shards))]; w.IntN(7) {
				case 0:
					w.cut = !w.cut
				case 1:
					w.delay = []int64{0, 100 * millisecond}[w.IntN(2)]
				case 2:
					s.elect(s.servers[w.IntN(3)])
				case 3:
					s.setClocks(time.Duration(w.NormFloat64() * math.Pow(10, 7+3*w.Float64())))
				case 4:
					s.leader.offset += w.Int64N(second)
				case 5:
					s.stop()
				default:
					s.start()
				}
			}
			w.cut, w.delay = false, 0
			for _, s := range w.shards {
				s.start()
			}
			w.run(10 * time.Second)
			catalog := w.catalog(t)
			if worst := w.disorder(catalog.Periods()); worst > orderKnownTo {
				t.Errorf("in the periods %v, a commit is kept that came %v after one that is lost", catalog.Periods(), worst)
			}
			if healed := w.instantAt(w.real - second); !catalog.Restores(healed) {
				t.Errorf("%v is not offered, but only %v", healed, catalog.Periods())
			}
		})
	}
}
