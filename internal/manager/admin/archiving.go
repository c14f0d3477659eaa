package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// OpPlanBackup starts, changes or stops the store's continuous backup.
	OpPlanBackup = rpc.Op[manage.BackupPlan, struct{}](130)
	// OpNoteTable says that records were put into a table from a backup, so that the managers read which schemas it has.
	OpNoteTable = rpc.Op[CopiedTable, struct{}](131)
)

// A CopiedTable has the records that the table From had in a backup. Seal is that backup's, and says which fields they may hold.
type CopiedTable struct {
	Name, From string
	Seal       []byte
}

// BackupHealth describes the store's continuous backup.
type BackupHealth struct {
	Target    string `json:"target"`
	Retention string `json:"retention"`
	// AgeSeconds is how long ago the last instant is to which every shard that serves can be restored.
	// While some shard is Copying, it counts from the start of the backup.
	AgeSeconds float64 `json:"age_seconds"`
	// Copying means that the target does not have all the files of some shard yet.
	Copying bool   `json:"copying,omitempty"`
	Problem string `json:"problem,omitempty"`
	// Oldest is the first instant to which the store can be restored, if any is known.
	Oldest time.Time `json:"oldest,omitzero"`
	// Lost says which instants the target has lost before their time. The backup may have been mended since.
	Lost string `json:"lost,omitempty"`
}

// String gives the state in a few words, apart from any problem.
func (h *BackupHealth) String() string {
	state := fmt.Sprintf("%.0f s old", h.AgeSeconds)
	if h.Copying {
		state = "not whole until every shard's files are copied"
	}
	if !h.Oldest.IsZero() {
		state += ", restores back to " + h.OldestSecond()
	}
	return fmt.Sprintf("%s, kept for %s, %s", h.Target, h.Retention, state)
}

// OldestSecond returns the first whole second from Oldest on, in the form that a restore takes.
func (h *BackupHealth) OldestSecond() string {
	return h.Oldest.Add(time.Second - 1).UTC().Format(time.RFC3339)
}

// PlanBackup replaces the plan of the continuous backup. The zero plan stops it.
func (c *Client) PlanBackup(ctx context.Context, plan manage.BackupPlan) error {
	return send(ctx, c, OpPlanBackup, plan)
}

// NoteTable has the managers read which schemas a table's records have.
func (c *Client) NoteTable(ctx context.Context, table CopiedTable) error {
	return send(ctx, c, OpNoteTable, table)
}
