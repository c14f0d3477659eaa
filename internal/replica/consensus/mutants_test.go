package consensus

import (
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/testing/mutant"
)

// safetyRules lists, by file, each rule that this package adds to Raft for
// safety, with the source that keeps it and a replacement that breaks it. Rules
// that only save time, such as the leases, turns and hand-overs, are left out.
var safetyRules = map[string][]struct{ rule, right, wrong string }{
	"trust.go": {
		{"no vote in the term of the admission", "= true, c.hard.Term", "= true, 0"},
		{"an admission names the incarnation", "roster.Admitted[c.seat-1] == c.config.Incarnation", "roster.Admitted[c.seat-1] != 0"},
		{"an admission is applied before it counts", " && c.log.applied.Index >= s.admittedAt", ""},
		{"trust waits for the catch-up", "s.catchingUp, c.work.CatchUp = true, true", "s.catchingUp, c.work.CatchUp = true, true; c.trust()"},
		{"an admitted heir forgets the tokens that it gave", "c.forgetTokens()", ""},
		{"an admitted heir drops the tokens that it holds", "c.dropClaim()", ""},
		{"a catch-up alone gives no trust", "if c.trustState.catchingUp {", "if true {"},
		{"each incarnation has a new learner", "if p.learner == want {", "if (p.learner == 0) == (want == 0) {"},
		{"a seat inherits only its own learner's log", "if p.learner == p.incarnation {", "if true {"},
		{"a suspect votes only if the candidate names it", "m.GetVote() == c.config.Incarnation", "m.GetVote() != 0"},
		{"only an admitted suspect's vote counts", "isVote && c.roster.Admitted[seat-1] == p.incarnation", "isVote"},
		{"an admitted suspect's acknowledgement does not count", "return isVote && ", "return (isVote || true) && "},
		{"a ballot's trust needs the confirmation", "if p.confirmed && ", "if "},
		{"a ballot's trust waits for a move", "!c.moving(c.seat) && ", ""},
		{"a ballot's trust needs the winner's log", "c.last.Term == p.term && ", ""},
		{"a ballot's trust ends with its term", "c.hard.Term == p.term && ", ""},
		{"a ballot's trust needs its candidate to win", " && c.lead == p.seat", ""},
	},
	"ballot.go": {
		{"a ballot's candidate ends its tokens", "c.forgetTokens()\n	b := ", "b := "},
		{"a ballot needs every member", "b.needed[seat] = c.needs(seat)", "b.needed[seat] = c.greeted(seat) && seat < 3"},
		{"a canvass is in a term above the voter's", "m.GetTerm() <= c.hard.Term || ", ""},
		{"only a granted vote is a pledge", "if c.hard.Vote == m.GetFrom() {", "if true {"},
		{"Raft does not count a ballot's votes", "return m.GetType() == pb.MsgVoteResp && m.GetTerm() == c.election.ballot.term",
			"return m.GetType() == pb.MsgVoteResp && m.GetTerm() == c.election.ballot.term && !c.peers[m.GetFrom()].is(isTrusted)"},
		{"a confirmation counts only in its term", "term == c.hard.Term && term == c.election.ballot.term", "true"},
		{"a refusal is no vote", " || m.GetReject()", ""},
		{"a seat votes once", " || b.voted[seat] != 0", ""},
		{"all vote before any confirms", "b.voted[seat] = incarnation; !b.allVoted()", "b.voted[seat] = incarnation; false"},
		{"a confirmation is of the pledged term", "p.term == term && ", ""},
		{"no confirmation after a later term", "term == c.hard.Term && p.seat", "p.seat"},
		{"a confirmation goes to the pledged candidate", " && p.seat == seat && p.incarnation == from.incarnation", ""},
		{"the incarnation that voted confirms", " || b.voted[seat] != incarnation", ""},
		{"all confirm before the candidate leads", "b.confirmed != b.needed", "!b.confirmed[2]"},
		{"an empty majority waits for the operator", "empty >= c.majority()", "false"},
		{"a recovery begins an era", "term = (RecoveryEpoch(term) + 1) * termsPerRecovery", ""},
		{"a voter waits for its tokens to expire", "c.outlivedBy(Seats(m.GetCommit()), c.liveWitnesses())", "false"},
		{"a candidate waits for tokens to expire", " && c.awaitsExpiry()", " && false"},
		{"a canvass names those left out", ", leftOut: c.leftOut()", ""},
		{"a recovery expires", "c.now >= c.election.excusedUntil || ", ""},
		{"a recovery leaves out only those named", "!c.election.excused[seat] || ", ""},
		{"a recovery leaves out nobody who is heard", "[seat] || c.present(seat, leaseTicks)", "[seat]"},
		{"a recovery leaves out no majority", "2*len(dead) > len(c.addresses)", "false"},
	},
	"election.go": {
		{"a suspect does not vote", "!c.mayVoteFor(m) || ", ""},
		{"votes begin after the admission's term", "> c.trustState.votesAfter", ">= c.trustState.votesAfter"},
		{"a suspect does not campaign", "return c.trustState.trusted && ", "return "},
		{"a former holder does not campaign", "trusted && c.holds(c.seat, c.config.Address)", "trusted"},
	},
	"peers.go": {
		{"another group is ignored", "if e.Group != c.group || ", "if "},
		{"mail for another seat is ignored", "uint64(e.To) != c.seat || ", ""},
		{"another group's snapshot is ignored", "at.Roster.Group == c.group && ", ""},
		{"only a seat's holder is counted", "if counted || ", "if counted && false || "},
		{"mail for another incarnation is ignored", "case e.ToIncarnation != c.config.Incarnation:", "case false:"},
		{"trust is not inherited", "greeted: never, learner: p.learner}", "greeted: never, learner: p.learner, flags: p.flags}"},
		{"a suspect is not counted", "case p.is(isTrusted):", "case true:"},
		{"a suspect is fed only once it is admitted", " && c.vouchedFor(seat, p)", ""},
		{"a suspect takes no hand-over", "if !c.mayCampaign() {", "if false {"},
		{"a suspect's seat is silent", "toSeat && p.learner != 0 || ", ""},
		{"a seat's progress is not told to a suspect", "e.ToIncarnation = 0", "_ = e"},
		{"a leader ends a recovery", "= c.now, m.GetFrom(), 0, 0", "= c.now, m.GetFrom(), 0, e.excusedUntil"},
	},
	"core.go": {
		{"a replica starts suspect", "= config.disabledRules.trustAtStart", "= true"},
		{"the term is at least the log's", "if c.hard.Term < c.last.Term {", "if false {"},
		{"a snapshot ends the tokens", "c.forgetTokens()", ""},
		{"a snapshot ends the tokens that are held", "c.dropClaim()", ""},
		{"a snapshot replaces the moves", "= c.disk.offered.Position, nil", "= c.disk.offered.Position, c.moves"},
	},
	"work.go": {
		{"a suspect leader does not count itself", " && !c.trustState.trusted:", " && false:"},
		{"replies wait for the disk", "w.reply(c.wrap(response))", "c.work.Send = append(c.work.Send, c.wrap(response))"},
		{"a leader's own entries wait for the disk", "w.local = append(w.local, response)", "c.release(&Write{local: []*pb.Message{response}})"},
		{"a new term is written", " || c.hard.Term != d.hard.Term", ""},
		{"a vote is written", " || c.hard.Vote != d.hard.Vote", ""},
		{"a move's commit is written", "install || settles || ", "install || settles && false || "},
		{"a snapshot waits for the applies", "d.writes[0].Install == nil || len(d.applies) == 0", "true"},
	},
	"history.go": {
		{"a copy is no later than its invitation", "sourceTerm <= leaderTerm && ", ""},
		{"a copy does not outlive a recovery", " && RecoveryEpoch(sourceTerm) == RecoveryEpoch(leaderTerm)", ""},
		{"only applied entries are read back", "through-index+1)]", "through-index+100)]"},
	},
	"witness.go": {
		{"a token is for the same members", "string(e.Raft.Context) != c.membership()", `c.membership() == ""`},
		{"no token during a move", "if len(c.moves) > 0 || !c.trustState", "if !c.trustState"},
		{"a suspect gives no token", " || !c.trustState.trusted {", " {"},
		{"a token is new for each holder", "c.random.Uint64() | 1", "e.FromIncarnation | 1"},
		{"a used token is not renewed", " || !t.heirsWithin(e.FromIncarnation)", ""},
		{"a token is honoured for one line", " && t.heirsWithin(line[:]...)", ""},
		{"a mark from before a renewal is refused", " && !outdated", " && (!outdated || true)"},
		{"a witness notes whom it honours", "t.heirs = [len(t.heirs)]uint64{e.FromIncarnation}", ""},
		{"a token with too many heirs ends", "*t = token{}", ""},
		{"a move ends the tokens that were given", "c.forgetTokens()\n		c.drop", "c.drop"},
		{"a move ends the tokens that are held", "c.dropClaim()", ""},
		{"a token is honoured for this incarnation", "	case e.ToIncarnation != c.config.Incarnation:\n", ""},
		{"a suspect is a witness only in a group of three", "c.majority() == 2 && ", ""},
		{"a suspect's answer cannot be forgotten", "fullSet || ", "fullSet || true || "},
	},
	"renewal.go": {
		{"a suspect takes no token", "p.parted || !c.mayRenew()", "p.parted"},
		{"tokens wait for the term of the trust", "c.disk.stamp.Term >= c.trustState.votesAfter && ", ""},
		{"tokens wait for the log of the trust", " && c.disk.stamp.Last.Term >= c.trustState.logTerm", ""},
		{"a full set has every witness's clock", "claim.Given[seat] == (Reading{}) && ", "false && "},
	},
	"parting.go": {
		{"a parting waits for the disk", " || len(c.disk.writes) > 0", ""},
		{"the witnesses make a majority", "seats.count()+1 >= c.majority()", "true"},
		{"a partial set waits for the disk", "case named || ", "case named || !p.parted || "},
		{"a mark and a parting have the same witnesses", "p.marked = Claim{} //", "//"},
		{"a token ages by the time since boot", "r.SinceBoot-then.SinceBoot", "0"},
		{"a token ages by the date", "r.Date-then.Date", "0"},
	},
	"heir.go": {
		{"a parting needs its disk", "stored.Parting.Stamp == c.disk.stamp", "true"},
		{"a token expires", " || expired {", " || expired && false {"},
		{"a full set expires sooner", "life = fullSetLife", "life = partialSetLife"},
		{"the heir of a full set waits", "copyMayCount || ", "copyMayCount && false || "},
		{"an honour renews only a full set", "if fullSet && reading", "if reading"},
		{"a host that has lost time does not count", "if c.lostTime(given, reading) {", "if false {"},
		{"a mark that has lost time is dropped", "c.dropClaim()", ""},
		{"only a witness honours", "p.honoured&p.held.witnesses()", "p.honoured"},
		{"an heir notes its witness", "c.tokens[seat].note(e.FromIncarnation)", ""},
	},
	"mark.go": {
		{"a mark needs its group", "m.Group == c.group && ", ""},
		{"a mark needs its seat", "m.Seat == c.seat && ", ""},
		{"a mark needs its disk", " && (m.Written == c.disk.stamp || m.Writing == c.disk.stamp)", ""},
	},
	"expiry.go": {
		{"a recovery outlasts a full set", "case c.now < outlast(fullSetLife):", "case false:"},
		{"a recovery outlasts the tokens of a clean stop", " | c.partial(&p.stored.Claim)", ""},
		{"a recovery outlasts the tokens in another host's memory", "p.stored.Renewing | ", ""},
	},
	"reads.go": {
		{"a read needs a quorum", "c.node.ReadIndex(nil)", "c.roundEnded(c.hard.Commit)"},
		{"a read joins no round that has begun", "r.readers = append(r.readers, tag)",
			"if n := len(r.rounds); n > 0 { r.rounds[n-1].readers = append(r.rounds[n-1].readers, tag) } else { r.readers = append(r.readers, tag) }"},
		{"a round keeps its wait for relays", "max(index, r.rounds[r.ended].index)", "index"},
		{"a read waits for the state", " && rounds[done].index <= c.log.applied.Index", ""},
	},
	"relay.go": {
		{"a relay waits for the leader's disk", " && r.pending[i].index <= r.synced", ""},
		{"only a group of three relays", "c.majority() != 2", "false"},
		{"a suspect is sent no relay", "p.is(isTrusted) && ", ""},
		{"only a seat's holder is sent a relay", "c.present(seat, recentTicks)", "c.now-p.heard <= recentTicks"},
		{"a relay waits for the follower's disk", " && r.Index <= acked.Index", ""},
		{"a relay needs the log of its own leader", "r.Term == acked.Term && ", ""},
		{"a refused append releases no relay", "isAck(m) && ", ""},
		{"a read waits for what was relayed", "r.relayed = p.index", ""},
	},
	"requests.go": {
		{"a read rides on a batch that began later", "readRound{r.readers, last}", "readRound{r.readers, c.last.Index}"},
		{"a proposal keeps to its term", " || p.Term != 0 && p.Term != c.hard.Term", ""},
		{"a logged proposal is never refused", `outcome.Unknown("the leader was deposed before the command committed")`, "refusal"},
		{"a deposed leader confirms no read", "c.answer(tag, refusal)", "c.answer(tag, nil)"},
		{"a commit answers its own proposal", " || r.pending[0].index != index", ""},
	},
	"moves.go": {
		{"a move takes effect when logged", "roster = roster.after(e.Data)", "_ = e"},
		{"an overwritten move is undone", "return e.GetIndex() >= entries[0].GetIndex()", "return false"},
		{"a former holder helps only a group with no leader", " || !c.leaderless()", ""},
		{"a suspect completes no move", " || !c.trustState.trusted", ""},
		{"only in a group of three are two a majority", " || c.majority() != 2", ""},
		{"only the former holder completes a move", "e.Address != c.roster.Addresses[e.From-1] || ", ""},
		{"a former holder that is suspect is not counted", " || e.flags&isTrusted == 0", ""},
		{"a former holder acknowledges in the move's term", " && m.GetTerm() == c.hard.Term", ""},
		{"a former holder acknowledges the whole move", " && m.GetIndex() >= admit.GetIndex()", ""},
		{"a move is completed only in its own term", " || next.GetTerm() != c.hard.Term", ""},
		{"a former holder commits nothing after the move", "Commit: admit.Index", "Commit: new(c.last.Index)"},
		{"a move needs a majority without its seat", "other != seat && ", ""},
		{"one move at a time", " || len(c.moves) > 0", ""},
		{"one move at a time, queued ones included", " || slices.ContainsFunc(c.requests.queued, isMove)", ""},
		{"a leader does not move its own seat", "case seat == c.seat:", "case false:"},
	},
}

// Only the scripted cases run here, so that no rule depends on a lucky seed.
func TestMutantsAreCaught(t *testing.T) {
	for file, rules := range safetyRules {
		for _, r := range rules {
			t.Run(r.rule, func(t *testing.T) {
				t.Parallel()
				output := mutant.Test(t, file, r.right, r.wrong, "-run", "^TestRule")
				caught := regexp.MustCompile(`--- FAIL: (\S+)`).FindSubmatch(output)
				if caught == nil {
					t.Fatalf("not caught:\n%s", output)
				}
				t.Logf("caught by %s", caught[1])
			})
		}
	}
}
