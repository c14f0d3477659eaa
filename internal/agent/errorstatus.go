package agent

import (
	"cmp"
	"net/http"
)

// reportsError reports whether the handler's answer tells the client that the work
// was not done. Such an answer invites a repeat, so it must give way to unknown if
// any of the work may have been done. The 4xx of an unkeyed read stands: a lookup
// that cancels its other calls once one finds nothing must not fail for that.
func (w *response) reportsError() bool {
	h := w.Header()
	if code := cmp.Or(h.Get("Grpc-Status"), h.Get(http.TrailerPrefix+"Grpc-Status")); code != "" && code != "0" || w.lastWithheld {
		return true
	}
	read := !w.keyed && (w.method == http.MethodGet || w.method == http.MethodHead || w.method == http.MethodOptions)
	return w.status >= http.StatusInternalServerError || w.status >= http.StatusBadRequest && !read
}
