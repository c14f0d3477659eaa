package admin

import (
	"context"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// The ops of the audit log.
const (
	// OpBeginCommand logs a command line, and returns its entry's number. That is 0 until every manager is upgraded.
	OpBeginCommand = rpc.Op[string, uint64](110)
	// OpEndCommand adds the Result to the caller's own entry.
	OpEndCommand = rpc.Op[AuditEntry, struct{}](111)
	// OpAudit returns some entries below a number, or the latest for 0. The newest comes first.
	OpAudit = rpc.Op[uint64, []AuditEntry](112)
)

// MaxCommandLine is the most bytes of a command that the audit log takes.
const MaxCommandLine = 4 << 10

// Result is how a command ended. It is empty if the command still runs, or has not said.
type Result string

// The results.
const (
	Succeeded Result = "done"
	Failed    Result = "failed"
)

// AuditEntry is one command in the audit log. Its time is the leading manager's, and its role and name are the credential's.
type AuditEntry struct {
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	Role   pki.Role  `json:"role"`
	Name   string    `json:"name"`
	// Command and Result are what the client has said, if anything.
	Command string `json:"command"`
	Result  Result `json:"result,omitempty"`
	// Deeds are what the servers have said.
	Deeds []Deed `json:"deeds,omitempty"`
	// Run is the client's rpc.Dialer.Run.
	Run uint64 `cbor:"run,omitempty" json:"-"`
}

// Deed is what an operator asked of a server. Its time is that server's.
type Deed struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

func (e AuditEntry) reaches(since time.Time) bool {
	return !e.Time.Before(since) || slices.ContainsFunc(e.Deeds, func(d Deed) bool { return !d.Time.Before(since) })
}

// BeginCommand puts a command line in the audit log, and returns the number for EndCommand.
func (c *Client) BeginCommand(ctx context.Context, line string) (number uint64, err error) {
	return call(ctx, c, OpBeginCommand, line)
}

// EndCommand says how a command ended.
func (c *Client) EndCommand(ctx context.Context, number uint64, result Result) (err error) {
	if number != 0 {
		_, err = call(ctx, c, OpEndCommand, AuditEntry{Number: number, Result: result})
	}
	return err
}

// Audit returns the entries from a time on, newest first.
func (c *Client) Audit(ctx context.Context, since time.Time) ([]AuditEntry, error) {
	entries := []AuditEntry{}
	for below := uint64(0); ; {
		page, err := call(ctx, c, OpAudit, below)
		had := len(entries)
		for _, entry := range page {
			if below = entry.Number; entry.reaches(since) {
				entries = append(entries, entry)
			}
		}
		// Leaders' clocks differ, so one entry that is too old does not end the search.
		if err != nil || len(entries) == had {
			return entries, err
		}
	}
}
