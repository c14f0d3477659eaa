package relay

import "net/http"

// actedTrailer tells the gateway that the handler of a permanent redirect may have had an effect.
const actedTrailer = "Placewell-Acted"

// NoteActed records that the request has begun a write, or a call whose writes this process cannot see. Any goroutine may call it.
func (x *Exchange) NoteActed() { x.acted.Store(true) }

// OnlyMoved reports whether an answer says that its URL is served elsewhere, and its handler is not known to have done
// anything else. Any other redirect may follow the work, as a 303 does, and some clients repeat their method after each.
func (a *Answer) OnlyMoved() bool {
	return isPermanentRedirect(a.Status) && a.Trailer[actedTrailer] == nil
}

func isPermanentRedirect(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusPermanentRedirect
}
