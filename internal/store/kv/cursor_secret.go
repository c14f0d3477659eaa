package kv

// CursorSecret is the key of the secret that seals the cursors of scans. It is a few bytes that are written once, and no
// scan has a second page without it. So even a full shard takes it, and a job that makes room there can scan.
var CursorSecret = Key{Space: "/cursors", Name: "secret"}
