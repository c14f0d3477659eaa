package handlers

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"time"

	"github.com/gin-gonic/gin"

	"github.com/placewell/placewell/internal/base/must"
)

func init() { gin.SetMode(gin.ReleaseMode) }

// proxying returns a handler that passes its request on to a server of its own.
func proxying(upstream func(http.ResponseWriter, *http.Request, Note)) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, r *http.Request, _ Note) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { upstream(w, r, func(...any) {}) }))
		defer server.Close()
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(server.URL)))
		proxy.Transport, proxy.ErrorLog = server.Client().Transport, log.New(io.Discard, "", 0)
		proxy.ServeHTTP(w, r)
	}
}

func withGin(handler gin.HandlerFunc) func(http.ResponseWriter, *http.Request, Note) {
	return func(w http.ResponseWriter, r *http.Request, _ Note) {
		router := gin.New()
		router.Any("/*path", handler)
		router.ServeHTTP(w, r)
	}
}

// ginEvents streams so many events, or with a negative number until the client leaves.
func ginEvents(count int) gin.HandlerFunc {
	return func(c *gin.Context) {
		left := count
		c.Stream(func(io.Writer) bool {
			c.SSEvent("left", left)
			time.Sleep(time.Millisecond)
			left--
			return left != 0
		})
	}
}

func libraryCases() []Case {
	return []Case{
		{Name: "proxy", Body: Text(1000), Serve: proxying(readAll)},
		{Name: "proxy of trailers", Serve: proxying(withTrailers(Large)), Only: framed},
		{Name: "proxy loses a little", Serve: proxying(declaring(100, true, 10)), Fails: true},
		{Name: "proxy loses a length", Serve: proxying(declaring(400_000, true, Large)), Fails: true},
		{Name: "proxy loses a stream", Serve: proxying(stopping(Large, true, abort)), Fails: true},
		{Name: "proxy loses all", Serve: proxying(stopping(0, false, abort))},
		{Name: "gin stream", Serve: withGin(ginEvents(3))},
		{Name: "gin stream is left", Leave: true, Unkeyed: true, Serve: withGin(ginEvents(-1))},
		{Name: "gin JSON", Serve: withGin(func(c *gin.Context) { c.JSON(201, gin.H{"a": 1}) })},
		{Name: "gzip", Serve: func(w http.ResponseWriter, _ *http.Request, _ Note) {
			w.Header().Set("Content-Encoding", "gzip")
			packer := gzip.NewWriter(w)
			defer packer.Close()
			_, _ = packer.Write(Text(Huge))
		}},
		{Name: "TimeoutHandler", Serve: func(w http.ResponseWriter, r *http.Request, _ Note) {
			http.TimeoutHandler(http.NotFoundHandler(), time.Minute, "").ServeHTTP(w, r)
		}},
	}
}

// Form returns the content type and body of a form with one file.
func Form(size int) (contentType string, body []byte) {
	var b bytes.Buffer
	form := multipart.NewWriter(&b)
	must.Get(must.Get(form.CreateFormFile("file", "name")).Write(Text(size)))
	form.Close()
	return form.FormDataContentType(), b.Bytes()
}

// upload spills a form to disk, and names the file in the header Spilled. The query says
// whether it parses a copy of the request, and whether it panics.
func upload(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("copy") {
		r = r.WithContext(r.Context())
	}
	if err := r.ParseMultipartForm(100); err != nil {
		panic(err)
	}
	file := must.Get(r.MultipartForm.File["file"][0].Open())
	defer file.Close()
	w.Header().Set("Spilled", file.(*os.File).Name())
	fmt.Fprint(w, must.Get(io.Copy(io.Discard, file)))
	if flush(w); r.URL.Query().Has("panic") {
		abort()
	}
}
