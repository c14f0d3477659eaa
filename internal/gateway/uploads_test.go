package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime/multipart"
	"net/http"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func (r *rig) postForm(path, filename, content string) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	fmt.Fprint(must.Get(form.CreateFormFile("part", filename)), content)
	form.Close()
	r.expect(r.post(path, body.String(), "Content-Type", form.FormDataContentType()), http.StatusOK, "done")
}

func TestARequestRemovesOnlyItsOwnUploads(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	const csv = "item,quantity\ntea,1"
	var r *rig
	var spilled string
	r = newRig(t, func(_ http.ResponseWriter, request *http.Request) {
		var form *multipart.Form
		if request.PathValue("name") == "read" { // the handler owns this form's files
			form = must.Get(must.Get(request.MultipartReader()).ReadForm(4))
		} else if request.ParseMultipartForm(4) == nil {
			form = request.MultipartForm
		}
		if len(form.File) == 0 {
			return
		}
		file := must.Get(form.File["part"][0].Open())
		defer file.Close()
		spilled = file.(*os.File).Name()
		r.postForm("/app/order/", "", "1")
		if _, err := os.Stat(spilled); err != nil || string(must.Get(io.ReadAll(file))) != csv {
			t.Errorf("after another request, the upload gives %v", err)
		}
	})
	for how, removed := range map[string]bool{"parse": true, "read": false} {
		r.postForm("/app/"+how+"/", "stock.csv", csv)
		if _, err := os.Stat(spilled); spilled == "" || errors.Is(err, fs.ErrNotExist) != removed {
			t.Errorf("after a request to %s, the upload %q gives %v", how, spilled, err)
		}
	}
}
