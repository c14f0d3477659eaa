package relay

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/placewell/placewell/internal/base/must"
)

// pieces gives a body in reads of at most size bytes.
type pieces struct {
	io.Reader
	size int
}

func (r pieces) Read(p []byte) (int, error) { return r.Reader.Read(p[:min(len(p), r.size)]) }

func formRequest(files [][]byte, readSize int, epilogue string) *http.Request {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, content := range files {
		must.Get(must.Get(form.CreateFormFile("file", "name")).Write(content))
	}
	_ = form.WriteField("note", "last")
	form.Close()
	body.WriteString(epilogue)
	r := httptest.NewRequest(http.MethodPost, "/", pieces{&body, readSize})
	r.Header.Set("Content-Type", form.FormDataContentType())
	return r
}

// parseCopy is a handler behind middleware. It reports whether the files read back.
func parseCopy(r *http.Request, maxMemory int64, files [][]byte) bool {
	defer removeTempFiles(r, watchUpload(r))
	r = r.WithContext(r.Context())
	if r.ParseMultipartForm(maxMemory) != nil {
		return false
	}
	runtime.Gosched()
	for i, header := range r.MultipartForm.File["file"] {
		file, err := header.Open()
		if err != nil {
			return false
		}
		defer file.Close()
		if !bytes.Equal(must.Get(io.ReadAll(file)), files[i]) {
			return false
		}
	}
	return true
}

func emptyTempDir(t *testing.T) string {
	if runtime.GOOS != "linux" {
		t.Skip("the files are found through /proc")
	}
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	return dir
}

func TestTheFilesOfACopiedRequestAreRemoved(t *testing.T) {
	dir := emptyTempDir(t)
	rapid.Check(t, func(t *rapid.T) {
		content := rapid.Custom(func(t *rapid.T) []byte {
			return bytes.Repeat(rapid.SliceOf(rapid.SampledFrom([]byte("ab\r\n-"))).Draw(t, "text"), rapid.IntRange(1, 500).Draw(t, "times"))
		})
		files := rapid.SliceOfN(content, 0, 4).Draw(t, "files")
		r := formRequest(files, rapid.IntRange(1, 5000).Draw(t, "read"), rapid.SampledFrom([]string{"", "epilogue"}).Draw(t, "epilogue"))
		if !parseCopy(r, rapid.Int64Range(0, 3000).Draw(t, "memory"), files) {
			t.Fatal("the files did not read back")
		}
		if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
			os.Remove(dir + "/" + left[0].Name())
			t.Fatalf("%v is left", left)
		}
	})
}

func TestEqualUploadsAtOnceKeepTheirFilesUntilTheyEnd(t *testing.T) {
	dir, files := emptyTempDir(t), [][]byte{make([]byte, 50_000)}
	var uploads sync.WaitGroup
	for range 8 {
		uploads.Go(func() {
			for range 20 {
				if !parseCopy(formRequest(files, 4096, ""), 100, files) {
					t.Error("a file was removed under its handler")
				}
			}
		})
	}
	uploads.Wait()
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 || len(tempFiles.holds)+len(tempFiles.parsing) > 0 {
		t.Errorf("%v is left, and %v is held", left, tempFiles.holds)
	}
}

func TestTheFilesOfOthersAreLeft(t *testing.T) {
	dir, files := emptyTempDir(t), [][]byte{[]byte("the upload")}
	other := must.Get(os.CreateTemp(dir, "multipart-"))
	defer other.Close()
	must.Get(other.WriteString("another server's upload"))
	parseCopy(formRequest(files, 4096, ""), 0, files)

	r := formRequest(files, 4096, "")
	u := watchUpload(r)
	must.Get(must.Get(r.WithContext(t.Context()).MultipartReader()).ReadForm(0))
	removeTempFiles(r, u)
	if left := must.Get(os.ReadDir(dir)); len(left) != 2 {
		t.Errorf("%v is left, but another server and a handler that called ReadForm each own a file", left)
	}
}
