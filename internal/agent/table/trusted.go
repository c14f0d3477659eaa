package table

import "slices"

// A trusted type may read some stored bytes as a value, and write that value in other bytes. The newest build stores those.
// A version that a later build has followed cannot tell whether the stored ones hold that build's additions, which must
// stay, or an old spelling, such as one under an old key, which must go. It goes by what the write is for:
//
//   - An Update of something else keeps them.
//   - A Put, or an Update that changes nothing, stores the new ones, and is refused if anything shows that the old ones may hold more.

// isSuperseded reports whether a stored value may be what a later build's methods wrote.
func (p *preserver) isSuperseded(n *node) bool {
	_, isBehind := p.use.Behind[n.typ.String()]
	return p.use.Superseded || isBehind
}

// mayHoldMore reports whether anything shows that the stored bytes of a trusted value are more than another spelling of it.
func (p *preserver) mayHoldMore(n *node, r *reading) bool {
	_, denies := n.unmarshal(n.data).(Understander)
	return !r.understood && (denies || len(r.again) != len(r.stored) || slices.Contains(p.use.Changed, n.typ.String()))
}

// withTrusted returns data with the stored bytes that it is to keep, given each old value that it has left unchanged, by its new node.
// IsRewrite reports whether a write is there to store its values anew, given its data with all their stored bytes.
func (p *preserver) withTrusted(data []byte, unchanged map[*node]*node, isRewrite func(kept []byte) bool) ([]byte, error) {
	kept := map[*node][]byte{}
	var trusted []*node
	for _, next := range p.next.marshalled {
		if old := unchanged[next]; old != nil {
			if kept[next] = old.data; p.trusts(old) {
				trusted = append(trusted, next)
			}
		}
	}
	if all := spliced(data, kept); len(trusted) == 0 || !isRewrite(all) {
		return all, nil
	}
	for _, next := range trusted {
		switch old := unchanged[next]; {
		case isShuffled(old.data, next.data): // as by protobuf, which keeps unknown fields but moves them; no new key does that
		case p.mayHoldMore(old, p.readings[old]):
			return nil, p.refuseTrusted(old)
		default:
			delete(kept, next)
		}
	}
	return spliced(data, kept), nil
}

// checkUnmatched refuses a write that still has a trusted value, but not so that its stored bytes can be given to it.
func (p *preserver) checkUnmatched(m matching) error {
	remains := map[label]bool{}
	for _, n := range m.next {
		remains[n.class] = true
	}
	for _, n := range m.old {
		if r := p.readings[n]; r != nil && remains[n.class] && p.trusts(n) && !isShuffled(r.stored, r.again) && p.mayHoldMore(n, r) {
			return p.refuseTrusted(n)
		}
	}
	return nil
}

func isShuffled(a, b []byte) bool {
	return len(a) == len(b) && slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func (p *preserver) trusts(n *node) bool { return slices.Contains(p.trusted, n.typ) }

func (p *preserver) refuseTrusted(n *node) error {
	return p.refuse("%s is unchanged, but may hold what a later build has added to %s, and this write would replace its bytes; "+
		"change only other fields in an Update, which keeps them, or say what the type reads by a method Understands", n.described(), n.typ)
}
