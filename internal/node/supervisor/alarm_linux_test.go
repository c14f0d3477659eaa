package supervisor

import (
	"os"
	"os/exec"
	"os/signal"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAnAlarmRingsAgainAndAgainWhileAProcessWorks(t *testing.T) {
	worker := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	must.Pass(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() }) // It is killed.
	rung := make(chan os.Signal, 3)
	signal.Notify(rung, alarmSignal)
	defer signal.Stop(rung)
	stop := setAlarm(worker.Process.Pid, alarmEvery)
	if stop == nil {
		t.Skip("this kernel has no timers on another process's CPU")
	}
	defer stop()
	must.Eventually(t, "the alarm has rung thrice", func() bool { return len(rung) == cap(rung) })
}
