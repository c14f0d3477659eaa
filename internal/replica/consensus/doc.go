// Package consensus is the pure core of a replica: etcd's Raft, plus the rules
// that keep it safe when a member returns with an empty or old disk. It has no
// clock, socket, disk or goroutine. It takes ticks, envelopes, requests and
// reports of finished work, and returns Work.
//
// # Seats
//
// A group has a fixed, odd number of seats, which are its Raft ids. The log
// says which address holds each seat. Raft's own membership never changes.
//
// # Trust
//
// A replica cannot tell that its disk is old, so each start is a new
// incarnation, and is suspect: it does not vote, and the leader feeds it as a
// learner, so that its acknowledgements count in no quorum. It becomes trusted
//
//   - by applying an entry that names its incarnation, which a majority must
//     have committed without it (trust.go);
//   - by taking part in both phases of an election that needs every member,
//     and then holding the winner's log (ballot.go); or
//   - by showing the tokens that the incarnation before it left for this disk,
//     which its peers honour once (parting.go).
//
// Raft's timers are never used, since they draw on unseeded randomness.
package consensus
