package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/shard"
)

var errUnreminded = outcome.Refused("this server has yet to hear from the leading manager whether the shard has lost writes")

// staleAfter is how old a reminder may be for a server that has not read the rows for as long, such as a follower
// or one that was paused. The shard may have gone on without it meanwhile, and then gone back.
const staleAfter = 2 * time.Second

// reminders holds what the managers have told a server of its shard's history.
type reminders struct {
	latest atomic.Pointer[manage.Reminder]
	// outdated is the latest reminder from before a roll call that some server did not answer.
	outdated atomic.Pointer[manage.Reminder]
	asking   atomic.Bool
	// expected makes the server wait for a reminder whatever its rows say, since they may have gone back.
	// It ends when the server finds no shard in them.
	expected atomic.Bool

	mu sync.Mutex
	// lastRead is the kv.Stopwatch at which the server last read the rows, and staleBefore the least Since of a reminder that counts.
	lastRead, staleBefore uint64
}

// leastSince must be called when the server has read the rows. It returns the earliest kv.Stopwatch from which a reminder vouches for them.
func (r *reminders) leastSince(now uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if recently := now - uint64(staleAfter); r.lastRead < recently {
		r.staleBefore = max(r.staleBefore, recently)
	}
	r.lastRead = max(r.lastRead, now)
	return r.staleBefore
}

// evidence is what a server knew before it read some rows. Those must descend from all its marks.
type evidence struct {
	own     kv.Mark
	settled uint64 // as in doubts
	manage.Reminder
	outdated bool
	expected bool
	// told is what clients have testified, and hearing is set while more of them may be on their way.
	told    []kv.Mark
	hearing bool
}

func (h *history) evidence() evidence {
	e := evidence{own: h.latest(), settled: h.doubts.settled.Load(), expected: h.reminders.expected.Load(), hearing: h.hearing.open(), told: h.hearing.commits()}
	if r := h.reminders.latest.Load(); r != nil {
		e.Reminder, e.outdated = *r, r == h.reminders.outdated.Load()
	}
	return e
}

// ownFor returns the server's last commit, if the rows can be checked against it. An embedded shard's may be older than its history.
func (e evidence) ownFor(v *shard.View) kv.Mark {
	if v.Database() == 0 {
		return kv.Mark{}
	}
	return e.own
}

// commitsFor returns the commits from which some rows must descend.
func (e evidence) commitsFor(v *shard.View) []kv.Mark {
	commits := []kv.Mark{e.ownFor(v), e.Seen, e.Fence}
	if v.NeedsReminder(e.expected) {
		commits = append(commits, e.told...)
	}
	return commits
}

// doubts reports whether the rows need a kv.Verdict. A promoted standby's rows name it even if it was dropped later,
// which only the managers' Fence would show.
func (e evidence) doubts(v *shard.View) bool {
	provenStandby := v.Promoted() && e.Recent
	return v.NeedsReminder(e.expected) && e.settled != v.Era() && !provenStandby
}

// unproven reports whether others must not take the server's word for the rows. A verdict may be about to stop them.
func (e evidence) unproven(v *shard.View) bool {
	return e.doubts(v) || v.NeedsReminder(e.expected) && v.Unchecked(e.told...)
}

// awaited returns the refusal of a server that has yet to hear from some witness of the rows, or nil.
func (h *history) awaited(e evidence, v *shard.View) error {
	switch least := h.reminders.leastSince(kv.Stopwatch()); {
	case !v.NeedsReminder(e.expected):
		return nil
	case e.Seen.Shard != v.Settings().ID() || e.outdated || e.Since < least:
		return errUnreminded
	case e.hearing:
		return errHearing
	}
	return nil
}

// remind serves kv.OpRemind.
func (h *history) remind(_ context.Context, reminder manage.Reminder) (standing manage.Standing, _ error) {
	standing.Stopwatch = kv.Stopwatch()
	if reminder.Since > standing.Stopwatch {
		reminder.Since = 0 // An earlier process gave it.
	}
	// A new leader of the managers has no Since to give. Its reminder takes that of the last, so it must know as much.
	last := h.evidence()
	if reminder.Since == 0 && last.Seen.Shard == reminder.Seen.Shard && last.Seen.After(reminder.Seen) {
		reminder.Seen = last.Seen
	}
	if reminder.Since = cmp.Or(reminder.Since, last.Since); reminder.Since >= last.Since {
		h.reminders.latest.Store(&reminder)
	}
	h.tenure.extend(reminder.Granted)
	h.accept(reminder.Verdict)
	if reminder.Verdict == nil && reminder.Granted.Database == 0 { // The managers ignore the reply to either.
		standing.Appeal = h.doubts.takeRaised()
	}
	waiting := h.waiting.Load()
	standing.Fenced = waiting != nil && errors.Is(*waiting, errFenced)
	if standing.Mark = h.latest(); h.fault() == nil {
		standing.Bid = h.tenure.askManagers()
	}
	return standing, nil
}

// recall serves kv.OpRecall.
func (h *history) recall(_ context.Context, appeal kv.Appeal) (manage.Reminder, error) {
	reminder := h.evidence().Reminder
	reminder.Verdict, reminder.Told = h.doubts.relay(appeal), h.told.testimony()
	reminder.Age = time.Duration(kv.Stopwatch() - reminder.Since)
	return reminder, nil
}

// seen serves kv.OpSeen.
func (h *history) seen(context.Context, struct{}) (kv.Mark, error) { return h.evidence().Logged, nil }

// recallAt returns the reminder of one of the shard's servers, with a Since by this one's stopwatch, and applies its Generations.
func (s *server) recallAt(ctx context.Context, address string, id kv.ShardID, appeal kv.Appeal) (manage.Reminder, error) {
	asked := kv.Stopwatch()
	theirs, err := s.peers.RecallFor(ctx, address, appeal)
	theirs.Since = asked - min(asked, uint64(theirs.Age/9*11)) // The other's clock may be slow.
	if err == nil && theirs.Seen.Shard == id {
		s.requireAsReminded(theirs)
	}
	return theirs, err
}

// borrowReminder asks the shard's other servers for theirs, and for the verdict on a doubt, in case the leading manager cannot reach this one.
// A doubt also needs what they have told their clients.
func (s *server) borrowReminder(ctx context.Context, of kv.Settings, appeal kv.Appeal) {
	r := &s.history.reminders
	own, least := r.latest.Load(), r.leastSince(kv.Stopwatch())
	reminded := own != nil && own.Seen.Shard == of.ID() && own.Since >= least
	if reminded && appeal.Doubt == 0 || r.asking.Swap(true) {
		return
	}
	go func() {
		defer r.asking.Store(false)
		ctx, cancel := context.WithTimeout(ctx, stallAfter)
		defer cancel()
		fanout.All(of.Map.Shards[of.Index], func(address string) (taken bool, _ error) {
			theirs, err := s.recallAt(ctx, address, of.ID(), appeal)
			s.history.hearing.take(theirs.Told)
			if v := theirs.Verdict; v != nil && v.Doubt == appeal.Doubt {
				if s.history.accept(v); len(v.Commits) == 0 {
					s.history.doubts.serversHeard(appeal.Doubt) // It is the word of a follower that knows of no ballot.
				}
			}
			return err == nil && !reminded && theirs.Seen.Shard == of.ID() && theirs.Since >= least && r.latest.CompareAndSwap(own, &theirs), err
		})
		s.history.doubts.serversHeard(appeal.Doubt)
	}()
}
