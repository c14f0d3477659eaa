package relay

import (
	"bytes"
	"io"
	"mime"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// ParseMultipartForm spills large files to disk, and leaves their names in the request that it
// was called on. If that is a copy, which most routers and middleware make, nothing leads to it.
// A formBody finds such a file another way. When the parser reads past the form's last delimiter,
// the file is complete but still open in this process, and it ends as one of the form's parts does.

const (
	// endSize is how much of the end of each part is compared with that of a file.
	endSize = 64
	// maxEnds is twice the parts that the parser allows.
	maxEnds = 2000
)

// removeTempFiles deletes the files of a request's form. Its formBody may be nil.
func removeTempFiles(r *http.Request, u *formBody) {
	if r.MultipartForm != nil {
		_ = r.MultipartForm.RemoveAll() // the handler may have moved or removed them
	}
	if u != nil {
		tempFiles.release(u)
	}
}

// formBody is the body of a multipart form.
type formBody struct {
	io.Closer
	from      io.Reader
	delimiter []byte
	began     time.Time // zero until the first Read
	watching  bool      // ParseMultipartForm is reading, and has yet to pass the last delimiter
	atEnd     bool      // it has been given that delimiter, and nothing after
	recent    []byte    // the last bytes that were read
	ends      [][]byte  // what preceded each delimiter

	held []string // guarded by tempFiles.mu
}

// watchUpload puts a formBody in place of the request's body, if that is a form.
func watchUpload(r *http.Request) *formBody {
	const form = "multipart/"
	kind := r.Header["Content-Type"]
	if r.Body == http.NoBody || len(kind) == 0 || len(kind[0]) < len(form) || !strings.EqualFold(kind[0][:len(form)], form) {
		return nil
	}
	_, params, _ := mime.ParseMediaType(kind[0]) // the parser reads nothing if this fails
	u := &formBody{Closer: r.Body, from: r.Body, delimiter: []byte("\n--" + params["boundary"])}
	r.Body = u
	return u
}

func (u *formBody) Read(p []byte) (int, error) {
	if u.began.IsZero() {
		// A handler that reads a form in any other way owns its files.
		if u.began, u.watching = time.Now(), calledBy("net/http.(*Request).ParseMultipartForm"); u.watching {
			tempFiles.watch(u)
		}
	}
	if u.watching && u.atEnd {
		u.watching = false
		tempFiles.claim(u, u.openFiles())
	}
	n, err := u.from.Read(p)
	if !u.watching {
		return n, err
	}
	end := u.scan(p[:n])
	if !u.atEnd {
		return n, err
	}
	u.from = io.MultiReader(bytes.NewReader(slices.Clone(p[end:n])), u.from) // an error comes again
	return end, nil
}

// scan notes the delimiters that end in p. If one is the last, it returns where that ends.
func (u *formBody) scan(p []byte) int {
	old, size := len(u.recent), len(u.delimiter)+len("--")
	u.recent = append(u.recent, p...)
	for at := max(0, old-size+1); ; at++ {
		i := bytes.Index(u.recent[at:], u.delimiter)
		if at += i; i < 0 || at+size > len(u.recent) {
			break
		}
		if len(u.ends) < maxEnds {
			u.ends = append(u.ends, slices.Clone(bytes.TrimSuffix(u.recent[max(0, at-endSize):at], []byte("\r"))))
		}
		if u.atEnd = bytes.HasSuffix(u.recent[:at+size], []byte("--")); u.atEnd {
			return at + size - old
		}
	}
	u.recent = slices.Delete(u.recent, 0, max(0, len(u.recent)-size-endSize))
	return 0
}

// openFiles lists the parser's files that may be this form's. Without /proc it finds none.
func (u *formBody) openFiles() (names []string) {
	const coarsestClock = 2 * time.Second // of a file system
	if dir, err := os.Stat(os.TempDir()); err != nil || u.began.Sub(dir.ModTime()) > coarsestClock {
		return nil // no file has been made there
	}
	const descriptors = "/proc/self/fd"
	all, _ := os.ReadDir(descriptors)
	for _, fd := range all {
		target, _ := os.Readlink(filepath.Join(descriptors, fd.Name())) // fails if it has been closed
		if base := filepath.Base(target); strings.HasPrefix(base, "multipart-") {
			if name := filepath.Join(os.TempDir(), base); u.endsAsAPart(name) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (u *formBody) endsAsAPart(name string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	_, _ = file.Seek(-endSize, io.SeekEnd) // a shorter file is read from its start
	tail, err := io.ReadAll(io.LimitReader(file, endSize))
	return err == nil && slices.ContainsFunc(u.ends, func(end []byte) bool {
		// A short part's end reaches back into its header, which an empty line ends.
		for i := range end {
			mayStart := i < len("\n\r\n") || bytes.HasSuffix(end[:i], []byte("\n\r\n")) || bytes.HasSuffix(end[:i], []byte("\n\n"))
			if mayStart && bytes.HasSuffix(tail, end[i:]) {
				return true
			}
		}
		return false
	})
}

func calledBy(function string) bool {
	callers := make([]uintptr, 64)
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers)])
	for {
		if frame, more := frames.Next(); frame.Function == function || !more {
			return frame.Function == function
		}
	}
}

// tempFileSet removes a file once every request that may own it has ended. Forms that are parsed
// at the same time may have the same content, so a file that one finds is held for them all.
type tempFileSet struct {
	mu      sync.Mutex
	parsing map[*formBody]bool
	holds   map[string]int
}

var tempFiles = tempFileSet{parsing: map[*formBody]bool{}, holds: map[string]int{}}

func (s *tempFileSet) watch(u *formBody) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parsing[u] = true
}

// claim is given the files that were open when u's form ended.
func (s *tempFileSet) claim(u *formBody, names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other := range s.parsing {
		other.held = append(other.held, names...)
		for _, name := range names {
			s.holds[name]++
		}
	}
	delete(s.parsing, u)
}

func (s *tempFileSet) release(u *formBody) {
	var unheld []string
	s.mu.Lock()
	delete(s.parsing, u)
	for _, name := range u.held {
		if s.holds[name]--; s.holds[name] == 0 {
			delete(s.holds, name)
			unheld = append(unheld, name)
		}
	}
	s.mu.Unlock()
	for _, name := range unheld {
		_ = os.Remove(name) // as in removeTempFiles
	}
}
