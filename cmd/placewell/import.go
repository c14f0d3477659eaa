package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	agenttable "github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// A batch ends at importLines, or once it has importBytes.
	importLines, importBytes = 4096, 1 << 20
	// longestLine has room for the largest record, however much longer JSON makes it.
	longestLine = 24 * kv.MaxValue
	// badLinesShown is how many bad lines end the check.
	badLinesShown = 10
	// importPatience is how long a batch is tried, as across a deploy or a shard's election.
	importPatience = 30 * time.Second
)

// byteOrderMark begins a line where two files have been joined.
var byteOrderMark = []byte("\ufeff")

func importCommand() *cobra.Command {
	var batch agenttable.ImportBatch
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "import TABLE FILE",
		Short: "Load records into a table, from lines of JSON as export prints them",
		Long: `Load records into a table that the serving version declares. FILE has lines as "placewell
export" prints them, and - is the standard input. Records that it does not name stay.

Every line is checked against the program's types first, and nothing is written if one is bad.
A process of the serving version then writes the records as Put would, so indexes stay right.
Requests see them one by one. If the command fails or is stopped halfway, run it again.`,
		Example: `  placewell import lanes lanes.jsonl
  placewell export lanes | jq -c '.value.Cents += 100' | placewell import lanes - --replace`,
		Args: cobra.ExactArgs(2),
	}
	cmd.Flags().BoolVar(&batch.Replace, "replace", false, "replace the records that differ; without it, such a line is bad")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only check the lines, and say what they would change")
	cmd.Flags().StringArrayVar(&batch.Ignore, "ignore-field", nil, "leave out the field with this `path`, which the program does not declare")
	return operate(cmd, func(ctx context.Context, o operator) error {
		file, err := openTwice(o.args[1], cmd.InOrStdin())
		if err != nil {
			return err
		}
		defer file.Close()
		batch.Table = o.args[0]
		i := &importer{operator: o, file: file, batch: batch}
		defer i.hangUp()
		if err := i.check(ctx); err != nil {
			return fmt.Errorf("%w\nnothing was imported", err)
		}
		if dryRun {
			return o.report(nil, "every line is good; the import would leave "+i.summary())
		}
		err = i.load(ctx)
		return o.report(err, fmt.Sprintf("imported into %s: %s", batch.Table, i.summary()))
	})
}

// openTwice opens a file that can be read more than once. What comes from a pipe is first copied.
func openTwice(path string, stdin io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, nil
		}
		defer file.Close()
		stdin = file
	}
	spool, err := os.CreateTemp("", "placewell-import-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(spool.Name())
	if err == nil {
		_, err = io.Copy(spool, stdin)
	}
	if err != nil {
		spool.Close()
		return nil, err
	}
	return spool, nil
}

type importer struct {
	operator
	file  *os.File
	batch agenttable.ImportBatch
	conn  *rpc.Conn // to a process of the serving version, or nil
	// holder is nil while the lines are only checked.
	holder *importHolder
	// effects counts the lines of the last pass.
	effects map[agenttable.ImportEffect]int
}

func (i *importer) count() int {
	return i.effects[agenttable.Added] + i.effects[agenttable.Replaced] + i.effects[agenttable.Unchanged]
}

func (i *importer) summary() string {
	return fmt.Sprintf("%d records added, %d replaced and %d unchanged", i.effects[agenttable.Added], i.effects[agenttable.Replaced], i.effects[agenttable.Unchanged])
}

func (i *importer) check(ctx context.Context) error {
	var bad []string
	errEnough, first := errors.New("the lines after these were not checked"), map[[16]byte]int{}
	err := i.pass(ctx, func(number int, line agenttable.ImportedLine) error {
		hash := sha256.Sum256(line.Key)
		if earlier := first[[16]byte(hash[:])]; earlier != 0 && line.Problem == "" {
			line.Problem = fmt.Sprintf("line %d has the key %.80q too", earlier, line.Key)
		} else if line.Problem == "" {
			first[[16]byte(hash[:])] = number
		}
		if line.Problem != "" {
			if bad = append(bad, fmt.Sprintf("line %d: %s", number, line.Problem)); len(bad) == badLinesShown {
				return errEnough
			}
		}
		return nil
	})
	switch {
	case len(bad) > 0:
		return errors.Join(errors.New(strings.Join(bad, "\n")), err)
	case err == nil && i.count() == 0:
		return errors.New("the file has no records")
	}
	return err
}

func (i *importer) load(ctx context.Context) error {
	checked, loaded := i.count(), 0
	store, err := i.store(ctx)
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	i.holder = &importHolder{store: store, table: i.batch.Table}
	sameGeneration, err := store.KeepToGeneration(ctx) // A store that goes back may lose the first records.
	if err == nil {
		err = patiently(ctx, i.holder.dismissEarlier)
	}
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	err = i.pass(ctx, func(number int, line agenttable.ImportedLine) error {
		if line.Problem != "" {
			return fmt.Errorf("line %d: %s", number, line.Problem)
		}
		loaded++
		return nil
	})
	if unended := i.holder.end(ctx); unended != nil {
		err = errors.Join(err, fmt.Errorf("until then, some more may yet be written: %w", unended))
	}
	if err == nil && loaded != checked {
		err = errors.New("the file has changed since it was checked")
	}
	if err == nil {
		err = patiently(ctx, sameGeneration)
	}
	if err != nil {
		return fmt.Errorf("the import is incomplete: at least the first %d of %d records were written; run it again to finish: %w", loaded, checked, err)
	}
	return nil
}

// pass sends every line that is not blank, and gives visit the results in order.
func (i *importer) pass(ctx context.Context, visit func(number int, line agenttable.ImportedLine) error) error {
	if _, err := i.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	i.effects = map[agenttable.ImportEffect]int{}
	lines := bufio.NewScanner(textfile.NewReader(i.file))
	lines.Buffer(nil, longestLine)
	for number, more := 0, true; more; {
		var numbers []int
		i.batch.Lines = nil
		for size := 0; size < importBytes && len(numbers) < importLines; {
			if more = lines.Scan(); !more {
				break
			}
			number++
			if line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), byteOrderMark)); len(line) > 0 {
				numbers, i.batch.Lines, size = append(numbers, number), append(i.batch.Lines, bytes.Clone(line)), size+len(line)
			}
		}
		if err := lines.Err(); err != nil {
			return fmt.Errorf("line %d: %w", number+1, err)
		}
		result, err := i.send(ctx)
		for j := 0; j < len(numbers) && err == nil; j++ {
			i.effects[result.Lines[j].Effect]++
			err = visit(numbers[j], result.Lines[j])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// send tries the batch, each time at a process of the version that then serves.
func (i *importer) send(ctx context.Context) (result agenttable.ImportResult, err error) {
	var last error
	for began := time.Now(); time.Since(began) < importPatience; sleep.For(ctx, 500*time.Millisecond) {
		if err = i.dial(ctx); err == nil {
			err = i.holder.attempt(ctx, func(holder uint64) (err error) {
				i.batch.Holder = holder
				result, err = agenttable.OpImport.Call(ctx, i.conn, i.batch)
				return err
			})
		}
		if ctx.Err() != nil || !errors.Is(err, outcome.ErrRefused) && !errors.Is(err, outcome.ErrUnknown) {
			return result, err
		}
		i.hangUp()
		last = err
	}
	return result, last
}

func (i *importer) dial(ctx context.Context) error {
	if i.conn != nil {
		return nil
	}
	status, err := i.Status(ctx)
	switch {
	case err != nil:
		return err
	case status.Serving == 0:
		return errors.New("no version serves; deploy a program that declares the table first")
	}
	processes := fittest(status, i.batch.Table)
	if len(processes) == 0 {
		return outcome.Refused("no process of version %d runs", status.Serving)
	}
	address, target := processes[rand.N(len(processes))].Address, rpc.Target{Role: pki.Process, Service: agenttable.ImportService, Version: status.Serving}
	if i.conn, err = i.Dialer.Dial(ctx, address, target); err != nil {
		return err
	}
	if library := i.conn.Release(); library < release.Current {
		return fmt.Errorf("version %d was built with the library of %s; deploy a build made with %s first", status.Serving, library, release.Current)
	}
	return nil
}

// fittest returns the processes of the serving version that are the fittest to run a table's conversions and marshalling methods.
func fittest(status admin.Status, table string) (processes []admin.Process) {
	best := control.HasNoUser
	for _, machine := range status.Machines {
		for _, p := range machine.Processes {
			fitness := (&control.ProcessStatus{Writes: p.Writes, Reads: p.Reads}).Fitness(table)
			switch {
			case p.Version != status.Serving || p.Address == "" || fitness < best:
			case fitness > best:
				best, processes = fitness, []admin.Process{p}
			default:
				processes = append(processes, p)
			}
		}
	}
	return processes
}

func (i *importer) hangUp() {
	if i.conn != nil {
		i.conn.Close()
		i.conn = nil
	}
}
