package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
)

// A member follows the first managers that it reaches, and from then on no others, unless an operator
// has put those in their place. An operator does that in one of three ways:
//
//   - They have most of the addresses of the member's managers, so those cannot be running.
//   - The member's credential file has been corrected to list them.
//   - They were restored from the same lineage with --take-over, and have never been seen to run beside the member's managers.
//
// Empty managers know of no revocation, so the member also checks that operator against its own list.
//
// Managers that a recovery left out may run on, and form a group with an old disk. So a member also refuses a leader whose log lacks a recovery that it knows of.

// silentAfter is how long a server's managers go unheard before it believes that they may have stopped.
const silentAfter = 3 * time.Second

// headStart is longer than the managers take to elect a leader.
const headStart = 6 * time.Second

// ErrOtherCluster marks managers or a caller that a member refuses, although they have its signing key.
var ErrOtherCluster = errors.New("another cluster with the same signing key")

// A Tie is what a member remembers of its cluster. The zero value means that it has none yet.
type Tie struct {
	pki.Cluster
	// Listed is the list in the member's credential file, as it was when it last led to this cluster.
	Listed []string `json:"listed"`
	// Rivals holds the IDs of the clusters that the member has left, or has seen running beside its own.
	Rivals []uint64 `json:"rivals,omitempty"`
	// Forebears holds the lineages of the clusters at whose addresses its own was founded.
	Forebears []uint64 `json:"forebears,omitempty"`
}

// A Home decides which cluster a member or an operator's command belongs to. It is safe for concurrent use.
type Home struct {
	// Listed returns the managers in the credential file.
	Listed func() []string
	// Known returns every manager that the member has heard of. Only Admit and Hear need it.
	Known func() []string
	// Ask, if set, has a server that has no cluster yet ask the managers that it knows for theirs.
	Ask func()
	// Path names the file that keeps the Tie, and Save, if set, writes that.
	Path string
	Save func(Tie) error

	opened time.Time

	mu          sync.Mutex
	tie, saved  Tie
	heard       time.Time // when the leading manager last spoke to this server
	challengers []uint64  // the clusters that were refused since then
}

// HomeOf returns the Home that OpenHome gave a credential, or nil.
func HomeOf(credential *pki.Credential) *Home {
	home, _ := credential.Membership().(*Home)
	return home
}

// OpenHome keeps the member's credential to the cluster that its directory names.
func (m Member) OpenHome(credential *pki.Credential) error {
	h := &Home{Listed: m.listed, Known: m.Managers, opened: time.Now(), Path: filepath.Join(m.Dir, "cluster")}
	h.Save = func(tie Tie) error {
		text, err := json.Marshal(tie)
		if err != nil {
			return err
		}
		return replaceFile(h.Path, text)
	}
	text, err := os.ReadFile(h.Path)
	if err == nil {
		err = json.Unmarshal(text, &h.tie)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell which cluster this member is in; delete %s to have it join the managers that it knows: %w", h.Path, err)
	}
	h.saved = h.tie
	credential.SetMembership(h)
	return nil
}

// Tie returns what is to be remembered.
func (h *Home) Tie() Tie {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tie
}

// SetTie replaces the Tie without a check.
func (h *Home) SetTie(tie Tie) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tie = tie
}

// Cluster implements pki.Membership.
func (h *Home) Cluster() pki.Cluster { return h.Tie().Cluster }

// Admit implements pki.Membership. Only a manager can lead the server into another cluster.
func (h *Home) Admit(caller pki.Role, theirs pki.Cluster) error {
	// The credential file may list the caller under another name.
	if caller == pki.Manager && h.Ask != nil && h.Tie().ID == 0 && !h.knows(theirs) {
		h.Ask()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case theirs.ID == h.tie.ID && caller == pki.Manager:
		return h.check(theirs)
	case theirs.ID == h.tie.ID:
		return nil
	case caller == pki.Manager:
		return h.hear(theirs)
	case h.tie.ID != 0:
		return RefuseCaller(h.tie.Cluster)
	}
	return nil
}

// RefuseCaller returns the error with which a server of the given cluster turns away a caller of another.
func RefuseCaller(own pki.Cluster) error {
	return fmt.Errorf("the server belongs to %w, whose managers are %s", ErrOtherCluster, strings.Join(own.Managers, ","))
}

// Hear is called when a leading manager speaks to the server. If it returns nil, the server belongs to that manager's cluster, or to none yet.
func (h *Home) Hear(theirs pki.Cluster) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hear(theirs)
}

func (h *Home) hear(theirs pki.Cluster) error {
	// Managers go on polling an address whose server has since been started, empty, for another cluster.
	if h.tie.ID == 0 && theirs.ID != 0 && !h.knows(theirs) {
		return fmt.Errorf("the server's credential file lists none of the managers %s, so it takes them for %w", strings.Join(theirs.Managers, ","), ErrOtherCluster)
	}
	if err := h.check(theirs); err != nil {
		h.challengers = union(h.challengers, theirs.ID)
		return err
	}
	if theirs.ID == h.tie.ID {
		h.tie.Rivals = union(h.tie.Rivals, h.challengers...)
	}
	h.heard, h.challengers = time.Now(), nil
	// Managers that a server of v0.7.0 remembered may be a rehearsal's, so it does not join them for a poll.
	if h.tie.ID != 0 || shared(h.Listed(), theirs.Managers) > 0 {
		h.join(theirs)
	}
	return nil
}

// Candidates returns the managers that a server may ask to take it.
func (h *Home) Candidates() []string {
	if h.Tie().ID != 0 {
		return h.Known()
	}
	return h.firstCandidates()
}

// firstCandidates gives the credential file's list a head start, since a server of v0.7.0 remembered whichever managers had polled it.
func (h *Home) firstCandidates() []string {
	if time.Since(h.opened) < headStart {
		return h.Listed()
	}
	return h.Known()
}

func (h *Home) knows(theirs pki.Cluster) bool {
	return shared(h.firstCandidates(), slices.Concat(theirs.Managers, theirs.Spares)) > 0
}

// Meet is called when a manager that was asked names its cluster. It refuses any that must not
// be followed, and joins the cluster if that manager leads.
func (h *Home) Meet(theirs pki.Cluster, leads bool) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	err := h.check(theirs)
	if err == nil && leads {
		h.join(theirs)
	}
	return err
}

// NoteManagers takes the present members of the managers' group.
func (h *Home) NoteManagers(managers []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(managers) > 0 && !slices.Equal(managers, h.tie.Managers) {
		h.join(pki.Cluster{ID: h.tie.ID, Managers: managers})
	}
}

func (h *Home) check(theirs pki.Cluster) error {
	own := h.tie
	if theirs.ID == own.ID && theirs.Lineage != 0 && !theirs.Recovery.Follows(own.Recovery) {
		return fmt.Errorf("the leader of %s has a log from before the last `placewell recover`, so it counts as %w; stop the managers that were "+
			"named as lost, and if that does not help, restore the managers", strings.Join(theirs.Managers, ","), ErrOtherCluster)
	}
	if theirs.ID == 0 || own.ID == 0 || theirs.ID == own.ID {
		return nil
	}
	related := theirs.Lineage == own.Lineage || slices.Contains(own.Forebears, theirs.Lineage)
	successor := theirs.Heir && related && !slices.Contains(own.Rivals, theirs.ID) && time.Since(h.heard) > silentAfter
	if HasMostOf(theirs.Managers, own.Managers) || successor || correctedFor(theirs.Managers, own.Listed, h.Listed()) {
		return nil
	}
	return fmt.Errorf("the managers %s are %w, and have not taken the place of %s; to change to them, empty them and restore them with --take-over, "+
		"or change the credential file to list them, or delete %s and start again",
		strings.Join(theirs.Managers, ","), ErrOtherCluster, strings.Join(own.Managers, ","), h.Path)
}

func (h *Home) join(theirs pki.Cluster) {
	if theirs.ID == 0 {
		return
	}
	next := Tie{Cluster: theirs, Listed: h.Listed(), Rivals: h.tie.Rivals, Forebears: h.tie.Forebears}
	next.Spares = nil
	if theirs.ID == h.tie.ID {
		if theirs.Lineage == 0 {
			next.Cluster = h.tie.Cluster
			next.Managers = theirs.Managers
		}
		// A file may be corrected ahead of the restore that it is meant for.
		if shared(next.Listed, theirs.Managers) == 0 {
			next.Listed = h.tie.Listed
		}
	} else if h.tie.ID != 0 {
		next.Rivals = union(next.Rivals, h.tie.ID)
		if HasMostOf(theirs.Managers, h.tie.Managers) {
			next.Forebears = union(next.Forebears, h.tie.Lineage)
		}
	}
	changed := !reflect.DeepEqual(next, h.tie)
	h.tie = next
	if h.Save == nil || reflect.DeepEqual(next, h.saved) {
		return
	}
	// A member whose disk is full must go on serving, so it only tries again each time.
	if err := h.Save(next); err == nil {
		h.saved = next
	} else if changed {
		slog.Warn("cannot save which cluster this member is in", "cause", err)
	}
}

// HasMostOf reports whether some managers are at most of the given addresses.
func HasMostOf(managers, addresses []string) bool {
	return 2*shared(addresses, managers) > len(addresses)
}

// shared counts the addresses of a that b has too.
func shared(a, b []string) (count int) {
	for _, address := range a {
		if slices.Contains(b, address) {
			count++
		}
	}
	return count
}

func union(ids []uint64, more ...uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, more))))
}
