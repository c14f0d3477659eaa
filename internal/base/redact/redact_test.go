package redact

import "testing"

func TestCredentials(t *testing.T) {
	for text, want := range map[string]string{
		`unknown command "postgres://u:hun@ter/2@db/x" for`: `unknown command "postgres://u:[hidden]@db/x" for`,
		`host=db password='hun \' ter' user=u`:              `host=db password=[hidden] user=u`,
		`postgres://db/x?PASSWORD=hunter2&user=u`:           `postgres://db/x?PASSWORD=[hidden]&user=u`,
		`"pw1.node.1700000000.00ff"`:                        `"pw1.node.1700000000.[hidden]"`,
		`pw2.node.1700000000.AB27.00ff`:                     `pw2.node.1700000000.[hidden]`,
		"-----BEGIN PRIVATE KEY-----\nMC4\n-----END":        "-----BEGIN PRIVATE KEY-----[hidden]-----END",
		`GET http://db:80/x failed for me@example.com`:      `GET http://db:80/x failed for me@example.com`,
	} {
		if got := Credentials(text); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
