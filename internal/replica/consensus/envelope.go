package consensus

import (
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

type kind uint8

const (
	kindRaft      kind = iota
	kindHello          // the sender's term and log, and its liveWitnesses as Commit
	kindCanvass        // the first phase of a ballot: Raft is a vote request, with the seats left out as Commit
	kindConfirm        // the second phase
	kindConfirmed      // its answer
	kindRelay          // Raft has an entry's term and index, and its proposal's Relay as Context
	// These are about tokens, which Raft has as Index, with the time of its last renewal as LogTerm; see parting.go.
	kindRenew    // the sender wants a token: Raft has its members as Context, and the time as Term
	kindToken    // the answer: Raft has that Term, and the witness's Reading as LogTerm and Commit, and Reject if its disk hangs
	kindReturn   // the sender has started, and shows a token: Raft has its line as Context, and Reject for a full set
	kindHonoured // the answer, if the token is good, with a Reading too
	kinds
)

// peerFlags is what a sender says about itself in every envelope.
type peerFlags uint8

const (
	isTrusted peerFlags = 1 << iota
	isFit               // it would make a good leader
	isFull              // its disk is nearly full
	isLeaderless
)

// The flags that carry verdicts on health.
const (
	isStalled peerFlags = 1 << 6 // as a leader it cannot commit, or as a follower it has a fault of its own
	youLag    peerFlags = 1 << 7 // it leads, and the recipient does not keep up
)

// Envelope is a message between two members.
type Envelope struct {
	// Address is the other member's: where an outgoing envelope goes, and
	// where an incoming one came from. It is not encoded.
	Address string

	Group           uint64
	Size, From, To  uint8  // the number of seats, and two of them
	FromIncarnation uint64 // never zero
	ToIncarnation   uint64 // as far as the sender knows
	Raft            *pb.Message

	kind  kind
	flags peerFlags
}

// IsSnapshot reports whether e must travel with a copy of the sender's state.
func (e Envelope) IsSnapshot() bool { return e.kind == kindRaft && e.Raft.GetType() == pb.MsgSnap }

const headerSize = 5 + 3*8

// Append appends the encoding of e to buf.
func (e Envelope) Append(buf []byte) []byte {
	buf = append(buf, byte(e.kind), byte(e.flags), e.Size, e.From, e.To)
	for _, n := range [...]uint64{e.Group, e.FromIncarnation, e.ToIncarnation} {
		buf = binary.BigEndian.AppendUint64(buf, n)
	}
	buf, _ = proto.MarshalOptions{}.MarshalAppend(buf, e.Raft) // it has no field that can be invalid
	return buf
}

var errEnvelope = errors.New("malformed envelope")

// ParseEnvelope decodes an envelope that came from address. It keeps no
// reference to data.
func ParseEnvelope(address string, data []byte) (Envelope, error) {
	if len(data) < headerSize {
		return Envelope{}, errEnvelope
	}
	e := Envelope{
		Address: address,
		kind:    kind(data[0]), flags: peerFlags(data[1]),
		Size: data[2], From: data[3], To: data[4],
		Group:           binary.BigEndian.Uint64(data[5:]),
		FromIncarnation: binary.BigEndian.Uint64(data[13:]),
		ToIncarnation:   binary.BigEndian.Uint64(data[21:]),
		Raft:            &pb.Message{},
	}
	if err := (proto.UnmarshalOptions{RecursionLimit: 8}).Unmarshal(data[headerSize:], e.Raft); err != nil {
		return Envelope{}, errors.Join(errEnvelope, err)
	}
	if !e.wellFormed() {
		return Envelope{}, errEnvelope
	}
	return e, nil
}

func (e Envelope) wellFormed() bool {
	if e.kind >= kinds || e.Group == 0 || e.FromIncarnation == 0 || !validSize(uint64(e.Size)) ||
		e.From == 0 || e.From > e.Size || e.To == 0 || e.To > e.Size || e.From == e.To {
		return false
	}
	m := e.Raft
	for i, entry := range m.Entries {
		if entry.GetType() != pb.EntryNormal || entry.GetIndex() != m.GetIndex()+1+uint64(i) {
			return false
		}
	}
	switch t := m.GetType(); e.kind {
	case kindRaft:
		return m.GetTerm() > 0 && (isFromLeader(t) || isVoteRequest(t) || isResponse(t))
	case kindCanvass:
		return t == pb.MsgVote
	case kindToken, kindReturn:
		return m.GetIndex() != 0
	case kindRenew:
		return len(m.Context) > 0
	}
	return true
}

func isFromLeader(t pb.MessageType) bool {
	return t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgSnap || t == pb.MsgTimeoutNow
}

func isVoteRequest(t pb.MessageType) bool { return t == pb.MsgVote || t == pb.MsgPreVote }

func isResponse(t pb.MessageType) bool {
	return t == pb.MsgAppResp || t == pb.MsgHeartbeatResp || t == pb.MsgVoteResp || t == pb.MsgPreVoteResp
}
