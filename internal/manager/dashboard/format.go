package dashboard

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

// amount gives about three digits.
func amount(x float64) string {
	switch {
	case x >= 999_500:
		return fmt.Sprintf("%.2fM", x/1e6)
	case x >= 99_950:
		return fmt.Sprintf("%.0fk", x/1e3)
	case x >= 999.5:
		return fmt.Sprintf("%.1fk", x/1e3)
	case x >= 9.95 || x == 0:
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.1f", x)
}

// tally is exact while that takes little room.
func tally(n uint64) string {
	if n < 100_000 {
		return fmt.Sprint(n)
	}
	return amount(float64(n))
}

func millis(ms float64) string {
	if ms >= 999.5 {
		return amount(ms/1000) + " s"
	}
	return amount(ms) + " ms"
}

func percent(share float64) string {
	if share > 0 && share < 0.001 {
		return "<0.1%"
	}
	return amount(100*share) + "%"
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%.0f MiB", float64(bytes)/(1<<20)) }

func roughly(d time.Duration) string {
	switch {
	case d >= 48*time.Hour:
		return fmt.Sprintf("%.0f days", d.Hours()/24)
	case d >= 2*time.Hour:
		return fmt.Sprintf("%.0f h", d.Hours())
	case d >= 3*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	}
	return fmt.Sprintf("%.0f s", d.Seconds())
}

// instant has milliseconds, so that it can be matched with a line of a log.
func instant(t time.Time) string { return t.UTC().Format("2 Jan 15:04:05.000 UTC") }

// short cuts text to n characters.
func short(n int, text string) string {
	if letters := []rune(text); len(letters) > n {
		return string(letters[:n-1]) + "…"
	}
	return text
}

// tone is the style for the state of a machine, a replica or a rollout, or for a verdict.
func tone(state string) string {
	switch state {
	case admin.MachineUp, admin.Done, admin.Good, "leader", "follower", admin.Reachable, admin.ServerSpare:
		return "good"
	case admin.MachineSilent, admin.MachineExpired, admin.Dropped, rolledBack, admin.Bad, regressed, "unreachable", "refused":
		return "bad"
	}
	return "warn"
}
