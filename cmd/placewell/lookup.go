package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/transport/relay"
)

// keyStory is what the ledger knows of an idempotency key.
type keyStory struct {
	// Outcome is how the request ended, as far as that is kept, or "unused".
	Outcome string `json:"outcome"`
	Meaning string `json:"meaning"`
	Version uint64 `json:"version,omitempty"`
	Status  int    `json:"status,omitempty"`
	Body    string `json:"body,omitempty"`
	// Next is about the request that follows this one's redirect.
	Next *keyStory `json:"next,omitempty"`
}

func lookupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "lookup KEY", Short: "Say what became of the request with an Idempotency-Key", Args: cobra.ExactArgs(1)}
	caller := cmd.Flags().String("caller", "", "the caller's `identity`, if the program scopes keys by one")
	return query(cmd, func(ctx context.Context, o operator) (keyStory, error) {
		key, err := gateway.ParseKey(o.args)
		if err != nil {
			return keyStory{}, fmt.Errorf("no gateway accepts this key: %w", err)
		}
		store, err := o.store(ctx)
		if err != nil {
			return keyStory{}, err
		}
		chain, err := ledger.Inspect(ctx, store, ledger.Key(*caller, key))
		if err != nil {
			return keyStory{}, err
		}
		return storyOfChain(chain), nil
	}, printStory)
}

func printStory(out io.Writer, s keyStory) {
	fmt.Fprintf(out, "%s: %s\n", s.Outcome, s.Meaning)
	if s.Version != 0 {
		fmt.Fprintln(out, "version", s.Version)
	}
	if s.Status != 0 {
		fmt.Fprintln(out, "status", s.Status)
		fmt.Fprintln(out, printable(s.Body))
	}
	if s.Next != nil {
		fmt.Fprintln(out, "after its redirect:")
		printStory(out, *s.Next)
	}
}

func storyOfChain(chain []ledger.Verdict) keyStory {
	s := storyOf(chain[0])
	if len(chain) > 1 && chain[1].Standing != ledger.Free {
		s.Next = new(storyOfChain(chain[1:]))
	}
	return s
}

func storyOf(v ledger.Verdict) keyStory {
	s := keyStory{Outcome: "unknown", Version: v.Version}
	switch answer, err := relay.DecodeAnswer(v.Answer); {
	case v.Standing == ledger.Free:
		s.Outcome, s.Meaning = "unused", "nothing has run under this key, unless it has expired or belongs to another --caller"
	case v.Standing == ledger.Running:
		s.Outcome, s.Meaning = "running", "its first attempt is within its deadline"
	case err == nil && answer.Outcome == relay.Aborted:
		s.Outcome, s.Meaning = "aborted", "its transaction wrote nothing, and it will not run again"
	case v.Version == 0:
		s.Meaning = "it was claimed and its gateway never recorded an end; it may have run, once, and will not run again"
	case err == nil && answer.Outcome == relay.Done:
		s.Outcome, s.Meaning = "done", "it ran, and "+fateOfRetry(v)
		s.Status, s.Body = answer.Status, string(answer.Body)
	case err == nil && answer.Outcome == relay.Failed:
		s.Outcome, s.Meaning = "failed", "it ran in part and has stopped"
	default:
		s.Meaning = "it reached the program, and no answer is kept; it will not run again"
	}
	return s
}

func fateOfRetry(v ledger.Verdict) string {
	switch {
	case v.Ownerless():
		return "a retry is told unknown, since v0.4.0 did not record whose answer this is"
	case v.StoredByV05():
		return "a retry gets this answer unless it names a site or has baggage, which v0.5.0 did not record; it is then told unknown"
	}
	return "a retry gets this answer"
}
