package door

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/manager/admin"
)

func TestOnlyTheOperatorsBrowserIsAnswered(t *testing.T) {
	d, err := Open(0, func(_ context.Context, reference string) (admin.Document, error) {
		switch reference {
		case "?down":
			return admin.Document{}, errors.New("no manager leads")
		case "missing":
			return admin.Document{}, nil
		}
		return admin.Document{Type: "text/html", Body: []byte("private " + reference)}, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	origin := strings.TrimSuffix(d.URL, "/"+d.secret+"/")
	for _, c := range []struct {
		method, url, header, value string
		status                     int
		body                       string
	}{
		{url: d.URL + "?module=a", status: 200, body: "private ?module=a"},
		{url: d.URL, header: "Host", value: "localhost:9000", status: 200, body: "private"},
		{url: d.URL, header: "Sec-Fetch-Site", value: "same-origin", status: 200, body: "private"},
		{url: d.URL + "?down", status: 503, body: "no manager leads"},
		{url: d.URL + "missing", status: 404},
		{method: "POST", url: d.URL, status: 405},
		{url: origin + "/", status: 403},
		{url: origin + "/style.css", status: 403},
		{url: origin + "/" + d.secret[1:] + "/", status: 403},
		{url: origin + "/" + d.secret, status: 403},
		{url: d.URL, header: "Host", value: "rebound.example", status: 403},
		{url: d.URL, header: "Sec-Fetch-Site", value: "cross-site", status: 403},
		{url: d.URL, header: "Sec-Fetch-Site", value: "same-site", status: 403},
		{url: d.URL, header: "Origin", value: "http://other.example", status: 403},
	} {
		r, _ := http.NewRequestWithContext(t.Context(), c.method, c.url, nil)
		if c.header == "Host" {
			r.Host = c.value
		} else if c.header != "" {
			r.Header.Set(c.header, c.value)
		}
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		text := string(body)
		if response.StatusCode != c.status || !strings.Contains(text, c.body) ||
			c.status != 200 && strings.Contains(text, "private") || strings.Contains(text, d.secret) {
			t.Errorf("%+v: got %d %q", c, response.StatusCode, text)
		}
	}
}
