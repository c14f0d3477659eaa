package settings

import (
	"net/url"
	"strings"
	"testing"
)

func TestAPartOfAPasswordIsHidden(t *testing.T) {
	for _, delimiter := range []string{"#", "/", "?"} {
		address := "postgres://shop:Zq7305918264" + delimiter + "9@db/shop"
		values := Values{secrets: secretsOf(map[string]any{"front": map[string]any{"database": address}})}
		if _, err := url.Parse(address); strings.Contains(values.Hide(err).Error(), "Zq7305918264") {
			t.Errorf("it shows %v", values.Hide(err))
		}
	}
}
