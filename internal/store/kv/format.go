package kv

import "time"

const (
	// FencingFormat is the first format of rows in which a shard can refuse a version above its floor.
	FencingFormat = 4
	// RefinedFormat is the first whose servers all read Lock.Served, Lock.Expected and Listing.PassesLocks, and let the writes of ApplyAtOnce depend on revisions.
	RefinedFormat = 6
)

// askFormatEvery is how often a client asks again for the format of a shard that lacked one.
const askFormatEvery = 5 * time.Second

// A Formatted is a Store that knows the formats of its shards' rows.
type Formatted interface {
	// HasFormat reports whether every shard has shown that format or a later one, since a slot may move to any. A format never falls.
	HasFormat(format uint64) bool
}

// HasFormat is that of a Formatted, and false for any other store.
func HasFormat(s Store, format uint64) bool {
	formatted, ok := s.(Formatted)
	return ok && formatted.HasFormat(format)
}

// HasFormat implements Formatted.
func (c *Client) HasFormat(format uint64) bool {
	links, all := c.routes.Load().present, true
	for _, l := range links {
		switch p := l.path.Load(); {
		case p != nil && p.description.Format >= format:
		case p == nil, time.Since(p.found) > askFormatEvery:
			l.search()
			fallthrough
		default:
			all = false
		}
	}
	return all && len(links) > 0
}

// MayDefer implements Deferrer.
func (c *Client) MayDefer() bool { return c.HasFormat(FinishFormat) }

// dropRefinements leaves out the hints that a server of release.Previous would take for a malformed request. Each only saves time.
func (o *operation) dropRefinements() {
	if o.listing != nil {
		o.listing.PassesLocks = false
	}
	if o.Step != nil {
		for i := range o.Step.Locks {
			o.Step.Locks[i].Served, o.Step.Locks[i].Expected = false, false
		}
	}
}
