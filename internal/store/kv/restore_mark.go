package kv

import "crypto/sha256"

// RestoreStage is how far a shard's restore has come.
type RestoreStage uint8

// The stages, in order.
const (
	Erasing RestoreStage = iota + 1 // the records of an earlier restore
	Loading
	Loaded // it has every page
	Opened // it serves
)

// RestoreMark is a shard's record of its latest restore. The zero value is none.
type RestoreMark struct {
	// Attempt names one run of the command, and Backup is the hash of its file.
	Attempt uint64
	Backup  [sha256.Size]byte
	Stage   RestoreStage
	Pages   uint64
}

// HasPartOfFile reports whether the shard may have some of a file's pages and lack others, such as a counter's locks.
func (m RestoreMark) HasPartOfFile() bool { return m.ofFile() && m.Stage < Loaded }

func (m RestoreMark) ofFile() bool { return m.Backup != [sha256.Size]byte{} }

// RestoreStep takes a shard from one mark to the next. It is safe to repeat.
type RestoreStep struct {
	From, To RestoreMark
	// Shard comes with the first step of an attempt, and Page with each that counts one.
	Shard Settings
	Page  []byte
}
