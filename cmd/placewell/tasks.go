package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
	_ "time/tzdata" // A schedule names its zone, which the operator's machine may lack.

	"github.com/spf13/cobra"

	"github.com/placewell/placewell/internal/agent/task"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/store/queue"
)

func taskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "task", Short: "List, retry, drop or cancel the program's tasks, which `status` counts"}
	cmd.AddCommand(taskListCommand(), taskRetryCommand(), taskDropCommand(), taskCancelCommand(), taskResumeCommand())
	return cmd
}

func showBacklogs(out io.Writer, backlogs []queue.Backlog, noMachine bool) {
	running := "RUNNING"
	if noMachine {
		running = "INTERRUPTED"
	}
	t := newTable(out, "TASK", "WAITING", "DUE", "LATE BY", running, "FAILED", "HELD")
	for _, b := range backlogs {
		t.row(b.Kind, b.Waiting.String(), b.Due.String(), b.Late().String(), b.Running.String(), b.Failed.String(), b.Held.String())
	}
	t.end()
}

// listedTask is a queue.Task as it is printed.
type listedTask struct {
	ID       string    `json:"id"`
	Key      string    `json:"key,omitempty"`
	State    string    `json:"state"`
	Time     time.Time `json:"time"`
	Attempts int       `json:"attempts"`
	Argument any       `json:"argument"`
	Cause    string    `json:"cause,omitempty"`
}

func taskListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list TASK",
		Short: "List tasks of one kind with their arguments, by default those that gave up",
		Long:  "The time of a task is when it is due, gave up or was held. That of a running one is when its attempt will count as lost.",
		Args:  cobra.ExactArgs(1),
	}
	state := stateFlag(cmd, queue.Failed, queue.Held, queue.Waiting, queue.Running)
	limit := cmd.Flags().Uint("limit", 0, "list at most so many (default all)")
	key := cmd.Flags().String("key", "", "list the tasks with this key in the order in which they run, whatever their states")
	cmd.MarkFlagsMutuallyExclusive("key", "state")
	return query(cmd, func(ctx context.Context, o operator) ([]listedTask, error) {
		table, store, err := o.tasks(ctx)
		if err != nil {
			return nil, err
		}
		tasks := []listedTask{}
		var keyErr error
		list := func(t queue.Task) bool {
			if *limit != 0 && uint(len(tasks)) == *limit {
				fmt.Fprintf(cmd.ErrOrStderr(), "there are more than these %d tasks; leave out --limit to list them all\n", *limit)
				return false
			}
			listed := listedTask{ID: t.ID, Key: *key, State: state.String(), Time: t.Time.Time(), Attempts: t.Attempts, Cause: t.Cause}
			if *key != "" {
				listed.State = t.State.String()
			} else {
				listed.Key, keyErr = queue.KeyOf(ctx, store, &t)
			}
			if forms, err := inspectRecord(table, t.Value); err == nil {
				listed.Argument = forms[0].Value
			}
			tasks = append(tasks, listed)
			return keyErr == nil
		}
		if *key != "" {
			err = queue.EachWithKey(ctx, store, o.args[0], *key, list)
		} else {
			err = task.Selection{Kind: o.args[0], State: *state}.Each(ctx, store, list)
		}
		return tasks, cmp.Or(err, keyErr)
	}, showTasks)
}

func showTasks(out io.Writer, tasks []listedTask) {
	t := newTable(out, "ID", "KEY", "STATE", "TIME", "ATTEMPTS", "ARGUMENT", "CAUSE")
	for _, task := range tasks {
		argument, _ := json.Marshal(task.Argument) // Inspect gives only what encodes.
		t.row(task.ID, shorten(task.Key, 40), task.State, task.Time.Format(time.RFC3339), fmt.Sprint(task.Attempts), shorten(string(argument), 60), task.Cause)
	}
	t.end()
}

func taskRetryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "retry TASK [ID...]", Short: "Run tasks again that gave up or are held, with their old IDs and all their retries"}
	retry := func(ctx context.Context, o operator, store *manage.Client, tasks task.Selection) (int, error) {
		status, err := o.Status(ctx)
		if err != nil {
			return 0, err
		}
		if status.Serving == 0 {
			return 0, errors.New("no version serves yet")
		}
		return tasks.Retry(ctx, store, status.Serving)
	}
	return changeTasks(cmd, stateFlag(cmd, queue.Failed, queue.Held), "retried", retry)
}

func taskDropCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drop TASK [ID...]", Short: "Delete tasks, by default among those that gave up"}
	drop := func(ctx context.Context, _ operator, store *manage.Client, tasks task.Selection) (int, error) {
		return tasks.Drop(ctx, store)
	}
	return changeTasks(cmd, stateFlag(cmd, queue.Failed, queue.Held, queue.Waiting, queue.Running), "dropped", drop)
}

func taskCancelCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "cancel TASK KEY",
		Short: "Cancel all the tasks of one kind that have a key, as the program's Cancel does",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, o operator) error {
		_, store, err := o.tasks(ctx)
		if err != nil {
			return err
		}
		found := false
		err = queue.EachWithKey(ctx, store, o.args[0], o.args[1], func(queue.Task) bool { found = true; return false })
		if err != nil || !found {
			return cmp.Or(err, fmt.Errorf("no task %s has the key %q", o.args[0], o.args[1]))
		}
		return queue.Command(ctx, store, kv.Writer{}, kv.LineOf(queue.SpacePrefix+o.args[0], o.args[1]), kv.LineCommand{})
	})
}

type taskChange func(context.Context, operator, *manage.Client, task.Selection) (found int, _ error)

func changeTasks(cmd *cobra.Command, state *queue.State, done string, change taskChange) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	all := cmd.Flags().Bool("all", false, "choose every task of the kind and state")
	return operate(cmd, func(ctx context.Context, o operator) error {
		tasks := task.Selection{Kind: o.args[0], State: *state, IDs: slices.Compact(slices.Sorted(slices.Values(o.args[1:])))}
		if *all == (len(tasks.IDs) > 0) {
			return errors.New("give either the IDs of some tasks or --all")
		}
		_, store, err := o.tasks(ctx)
		if err != nil {
			return err
		}
		found, err := change(ctx, o, store, tasks)
		fmt.Fprintf(o.out, "%s tasks %s: %d\n", *state, done, found)
		if err == nil && found < len(tasks.IDs) {
			return fmt.Errorf("%d of the IDs named no %s task; see --state", len(tasks.IDs)-found, *state)
		}
		return err
	})
}

func taskResumeCommand() *cobra.Command {
	return operate(&cobra.Command{
		Use:   "resume",
		Short: "Let the tasks run that a restore or a recovery has left",
		Long: `After the store has gone back in time, a task that it holds may have run already. Such tasks
are held when they fall due. Drop those that must not run twice, and then give this command.
All the others then run, now or at their time. Tasks that were sent since are never held.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, o operator) error {
		store, err := o.store(ctx)
		if err != nil {
			return err
		}
		return queue.Resume(ctx, store)
	})
}

// stateFlag adds a flag for one of the given states, of which the first is the default.
func stateFlag(cmd *cobra.Command, states ...queue.State) *queue.State {
	state := states[0]
	cmd.Flags().Var(parsedBy(func(name string) error {
		i := slices.IndexFunc(states, func(s queue.State) bool { return s.String() == name })
		if i < 0 {
			return fmt.Errorf("it must be one of %v", states)
		}
		state = states[i]
		return nil
	}), "state", fmt.Sprintf("the tasks' `state`, one of %v (default %v)", states, state))
	return &state
}

// tasks returns the table of the kind of task that the command names, and a client of the store.
func (o operator) tasks(ctx context.Context) (table schema.Summary, _ *manage.Client, _ error) {
	tables, err := o.Tables(ctx)
	if err != nil {
		return table, nil, err
	}
	i := slices.IndexFunc(tables, func(t schema.Summary) bool { return t.Name == queue.SpacePrefix+o.args[0] })
	if i < 0 {
		return table, nil, fmt.Errorf("no version has had a task named %q; `placewell status` lists the tasks", o.args[0])
	}
	store, err := o.store(ctx)
	return tables[i], store, err
}
