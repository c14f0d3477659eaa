package agent

import (
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func TestOnlyFirstAttemptsThatFailInARowAreReported(t *testing.T) {
	// An f is a first attempt that fails, an r a retry that fails, an s a success, and a space a second.
	for script, want := range map[string]uint64{"f f f f f": 3, "ffffffff": 1, "f f s f f s f f": 0, "f r r r r r f": 0} {
		bubble.Test(t, func(t *testing.T) {
			f := taskFailures{board: new(notice.Board), subject: notice.Subject{Kind: notice.TaskFailing}}
			for _, step := range script {
				switch step {
				case 'f':
					f.note(&queue.Task{}, errors.New("no"))
				case 'r':
					f.note(&queue.Task{Attempts: 1}, errors.New("no"))
				case 's':
					f.note(&queue.Task{}, nil)
				default:
					time.Sleep(time.Second)
				}
			}
			if _, actions := notice.Count(f.board.List()); actions[notice.TaskFailing] != want {
				t.Errorf("%q was reported %d times, want %d", script, actions[notice.TaskFailing], want)
			}
		})
	}
}
