package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/placewell/placewell/internal/base/redact"
	"github.com/placewell/placewell/internal/manager/admin"
)

// These commands must work while the managers can log nothing. The first kind runs only then.
var (
	foundingCommands   = []string{"bootstrap", "restore managers"}
	leaderlessCommands = []string{"recover", "backup managers", "backup store", "logs", "profile"}
)

// fileText finds the marks of a file's contents, which may have been given in place of its path.
var fileText = regexp.MustCompile(`\n|^\s*[{\[]|=\s*["'\d{\[]`)

// secretFlags have values that the audit log leaves out.
var secretFlags = []string{"caller"}

// endPatience is how long a command waits to log what it can do without.
const endPatience = 3 * time.Second

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "List the commands that changed the cluster or read its data, and who gave them",
		Args:  cobra.NoArgs,
	}
	since := cmd.Flags().Duration("since", 7*24*time.Hour, "how far back to look")
	return query(cmd, func(ctx context.Context, o operator) ([]admin.AuditEntry, error) {
		if *since <= 0 {
			return nil, errors.New("--since must be above 0")
		}
		entries, err := o.Audit(ctx, time.Now().Add(-*since))
		slices.Reverse(entries)
		return entries, err
	}, showAudit)
}

func showAudit(out io.Writer, entries []admin.AuditEntry) {
	t := newTable(out, "TIME", "ROLE", "NAME", "RESULT", "COMMAND", "ASKED")
	for _, e := range entries {
		var deeds []string
		for _, d := range e.Deeds {
			deeds = append(deeds, d.Text)
		}
		t.row(e.Time.UTC().Format(time.RFC3339), string(e.Role), e.Name, cell(string(e.Result)), cell(e.Command), cell(strings.Join(deeds, "; ")))
	}
	t.end()
}

// cell keeps a client's text from passing for another cell or row.
func cell(text string) string { return cmp.Or(strings.Join(strings.Fields(text), " "), "-") }

// audited runs a command, with an entry in the audit log unless a viewer could run it.
func (o operator) audited(cmd *cobra.Command, run func(context.Context, operator) error) (err error) {
	ctx, name := cmd.Context(), nameOf(cmd)
	if name == "audit" || slices.Contains(viewerCommands, name) {
		return run(ctx, o)
	}
	var number uint64
	line := commandLine(cmd, o.args)
	switch {
	case slices.Contains(foundingCommands, name):
	case slices.Contains(leaderlessCommands, name):
		soon, cancel := context.WithTimeout(ctx, endPatience)
		if number, err = o.BeginCommand(soon, line); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "the audit log cannot take this command yet, so it is logged when it ends")
		}
		cancel()
	default:
		if number, err = o.BeginCommand(ctx, line); err != nil {
			return err
		}
	}
	result := admin.Succeeded
	if err = run(ctx, o); err != nil {
		result = admin.Failed
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endPatience)
	defer cancel()
	var unlogged error
	if number == 0 {
		number, unlogged = o.BeginCommand(ctx, line)
	}
	if unlogged = cmp.Or(unlogged, o.EndCommand(ctx, number, result)); unlogged != nil && err == nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: the audit log does not show that this command was done:", unlogged)
	}
	return err
}

// A parsedFlag is like a flag of pflag's Func, but it keeps its texts, for the audit log.
type parsedFlag struct {
	parse func(string) error
	texts []string
}

func parsedBy(parse func(string) error) *parsedFlag { return &parsedFlag{parse: parse} }

func (f *parsedFlag) Set(text string) error {
	f.texts = append(f.texts, text)
	return f.parse(text)
}

func (f *parsedFlag) String() string { return strings.Join(f.texts, ",") }

func (*parsedFlag) Type() string { return "string" }

func nameOf(cmd *cobra.Command) string { return strings.TrimPrefix(cmd.CommandPath(), "placewell ") }

// commandLine returns a command as it could be typed. Its flags come first, so that a long list of arguments cannot hide one.
func commandLine(cmd *cobra.Command, args []string) string {
	words := []string{nameOf(cmd)}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		switch value := f.Value.String(); {
		case f.Name == "credential":
		case slices.Contains(secretFlags, f.Name), f.Name == "config" && !exists(value):
			words = append(words, "--"+f.Name+"=...")
		case value == "true" && f.NoOptDefVal == value:
			words = append(words, "--"+f.Name)
		default:
			words = append(words, "--"+f.Name+"="+commandWord(value))
		}
	})
	for _, arg := range args {
		words = append(words, commandWord(arg))
	}
	return shorten(strings.Join(words, " "), admin.MaxCommandLine)
}

func commandWord(text string) string {
	const longest = 256
	if fileText.MatchString(text) && !exists(text) {
		return "..."
	}
	text = redact.Credentials(text)
	if quoted := strconv.Quote(text); text == "" || strings.Contains(text, " ") || quoted != `"`+text+`"` {
		text = quoted
	}
	return shorten(text, longest)
}

func shorten(text string, bytes int) string {
	const mark = "..."
	if len(text) <= bytes {
		return text
	}
	return strings.ToValidUTF8(text[:bytes-len(mark)], "") + mark
}
