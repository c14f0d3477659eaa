package wire

// The builds of the site. Renamed calls the wildcard of its payment route by another name.
const (
	Old     = "old"
	New     = "new"
	Renamed = "renamed"
)

// The events of the site. Ran is logged by a handler, and the others by work outside requests.
const (
	Ran      = "ran"
	Consumed = "consumed"
	Migrated = "migrated"
)

// Flaw is a setting that makes the site misbehave.
type Flaw string

// The flaws up to ColdCache strike the payment route.
const (
	Hangs         Flaw = "hangs"
	HangsAThird   Flaw = "hangs a third"
	Fails         Flaw = "fails"
	FailsAFew     Flaw = "fails a few"
	FailsAFifth   Flaw = "fails a fifth"
	FailsKeyed    Flaw = "fails requests that have a key"
	FailsLater    Flaw = "fails after 60 answers"
	Stalls        Flaw = "hangs halfway through a 200"
	Spins         Flaw = "spins"
	Panics        Flaw = "panics"
	Unavailable   Flaw = "answers 503"
	NotFound      Flaw = "answers 404"
	Forbidden     Flaw = "answers 403"
	BreaksOff     Flaw = "breaks off a 200"
	Slow          Flaw = "is slow"
	Exits         Flaw = "exits"
	ExitsQuietly  Flaw = "exits with status 0"
	KillsItself   Flaw = "kills itself"
	CalleeHangs   Flaw = "calls a method that hangs"
	ColdCache     Flaw = "has a cold cache"
	ReportsHang   Flaw = "hangs on a route with a long timeout"
	ReportsFail   Flaw = "fails a rare route"
	JobPanics     Flaw = "has a job that panics"
	JobFails      Flaw = "has a job that fails"
	WorkPanics    Flaw = "has background work that panics"
	WorkSticks    Flaw = "has background work that never ends"
	OpensSlowly   Flaw = "opens slowly"
	OpenTells     Flaw = "quotes its key when it fails to open"
	OpenPanics    Flaw = "quotes its key when it panics in open"
	ValidateTells Flaw = "quotes its key when it rejects its settings"
	CheckTells    Flaw = "quotes its key when it fails its check"
	JobTells      Flaw = "quotes its key when its job fails"
)

// Escapes would retitle and clear a terminal. The site puts them in each error that quotes its key.
const Escapes = "\x1b]0;owned\a\x1b[2J\u009b31m"
