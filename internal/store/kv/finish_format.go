package kv

import "time"

// askFormatEvery is how often a client that would defer writes asks again for the format of a shard that could not take them.
const askFormatEvery = 5 * time.Second

// MayDefer implements Deferrer. Every shard must have shown FinishFormat, since a slot may move to any. A format never falls.
func (c *Client) MayDefer() bool {
	links, all := c.routes.Load().present, true
	for _, l := range links {
		switch p := l.path.Load(); {
		case p != nil && p.description.Format >= FinishFormat:
		case p == nil, time.Since(p.found) > askFormatEvery:
			l.search()
			fallthrough
		default:
			all = false
		}
	}
	return all && len(links) > 0
}

// FencingFormat is the first format of rows in which a shard can refuse a version above its floor.
const FencingFormat = 4
