package mirror

import "github.com/placewell/placewell/internal/store/scratch"

func (r Round) Partly() scratch.Cause { return r.partly }

func (r Round) Noisy() bool { return len(r.noise) > 0 }

func (r Round) Hung() bool { return r.unanswered == statusHung }
