package express

import (
	"io"
	"net/http"
	"time"
)

// lingerSilence is how long a client may send nothing before it is taken to have given up its upload.
const lingerSilence = 5 * time.Second

// Linger has the rest of an HTTP/1 request's body read and dropped, for up to patience, if net/http closes the
// connection because of it. Only the request's handler may call it.
func Linger(r *http.Request, patience time.Duration) {
	if h, ok := r.Context().Value(handoverKey{}).(*handover); ok {
		h.lingerUntil = time.Now().Add(patience)
	}
}

func (h *handover) linger() {
	for err := error(nil); err == nil && time.Now().Before(h.lingerUntil); {
		_ = h.SetReadDeadline(time.Now().Add(lingerSilence)) // The read then fails too.
		_, err = io.CopyN(io.Discard, h.Conn, 8<<10)
	}
}
