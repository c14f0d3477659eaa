package kv

import (
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The managers hear of a commit only some time after its clients. So each answer names the commit that it came from,
// and a client shows the latest to every server that it asks to serve. It does so as soon as it loses the shard, even
// if it has nothing to send. A server that has just started waits for that, and stops the shard if the rows lack the commit.

const (
	// TestifyWithin is how long a server that has started gives the shard's clients to find it.
	TestifyWithin = 2 * time.Second
	// attendEvery is how often a quiet client checks its path, while it knows of a commit that the managers have not logged.
	attendEvery = 500 * time.Millisecond
	// maxTestimony bounds the clocks in a Testimony.
	maxTestimony = 64
)

var (
	// OpTestify is OpAwait from a client that may know of commits.
	OpTestify = rpc.Op[Testimony, Description](OpAwait)
	// OpSeen returns the Logged of the server's last Reminder.
	OpSeen = rpc.Op[struct{}, Mark](202)
)

// A Testimony lists commits from which a shard's rows must descend.
type Testimony struct {
	// Commits has at most one for each clock, since only the rows can tell whether those of two are in one history.
	Commits []Mark `cbor:",omitempty"`
}

// Add changes t in place, and reports whether the commit was news.
func (t *Testimony) Add(commit Mark) bool {
	for i, known := range t.Commits {
		if known.Shard == commit.Shard && known.Clock == commit.Clock {
			if commit.After(known) {
				t.Commits[i] = commit
			}
			return commit.After(known)
		}
	}
	t.Commits = append(t.Commits[max(len(t.Commits)+1-maxTestimony, 0):], commit)
	return true
}

// Without returns a copy of t that lacks some commits.
func (t *Testimony) Without(commits ...Mark) Testimony {
	return Testimony{slices.DeleteFunc(slices.Clone(t.Commits), func(m Mark) bool { return slices.Contains(commits, m) })}
}

func (t *Testimony) latest() (latest Mark) {
	for _, commit := range t.Commits {
		if commit.After(latest) {
			latest = commit
		}
	}
	return latest
}

// append leaves out the shard, which the connection names.
func (m Mark) append(buf []byte) []byte {
	return field.AppendUints(buf, m.Generation, m.Clock, uint64(m.Time))
}

func readMark(in *field.Reader) Mark {
	return Mark{Generation: in.Uint(), Clock: in.Uint(), Time: time.Duration(in.Uint())}
}

// A witness holds what a link has been told of its shard's commits.
type witness struct {
	mu    sync.Mutex
	known Testimony
	news  chan struct{} // nil until the first commit
}

func (w *witness) testimony() Testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known.Without()
}

// merge takes a testimony whose commits have proved to be in one history. The latest then stands for them all.
func (w *witness) merge(proved Testimony) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known = w.known.Without(proved.Without(proved.latest()).Commits...)
}

// noteCommit must be given the mark of an answer or a receipt before that is passed on.
func (l *link) noteCommit(commit Mark) {
	if commit.Clock == 0 {
		return
	}
	commit.Shard = l.id
	w := &l.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.news == nil {
		w.news = make(chan struct{}, 1)
		go l.attend()
	}
	if w.known.Add(commit) && len(w.news) == 0 {
		w.news <- struct{}{}
	}
}

// attend has the link search, and so testify, whenever its shard may have gone back.
func (l *link) attend() {
	w, ctx := &l.witness, l.client.ctx
	for sleep.For(ctx, attendEvery) && !l.retired.Load() && !l.removed.Load() {
		busy := len(w.news) > 0
		if busy {
			<-w.news
		}
		p, known := l.path.Load(), w.testimony()
		if p == nil || p.conn.Err() != nil || len(known.Commits) > 1 {
			<-l.search()
		} else if !busy {
			l.checkQuietPath(p, known.latest())
		}
	}
}

// checkQuietPath calls along p, since a host that loses its power closes no connection.
// If the managers have logged the link's latest commit, it waits until there is more to do.
func (l *link) checkQuietPath(p *path, latest Mark) {
	switch seen, err := OpSeen.Call(l.client.ctx, p.conn, struct{}{}); {
	case err == nil && !latest.After(seen):
		select {
		case <-l.witness.news:
		case <-p.conn.Done():
		}
	case err != nil || p.via != 0:
		<-l.search()
	}
}
