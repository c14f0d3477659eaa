package postgres

import (
	"errors"
	"testing"
)

func TestABadConnectionStringIsNotQuoted(t *testing.T) {
	for _, text := range []string{
		"postgres://u:hunter2@db:port/x", "postgres://u:hunter%2@db/x", "postgres://u:12/hunter2@db/x", "postgres://u:12#hunter2@db/x",
		"postgres://u:12?hunter2@db/x", "postgres://db/x?password=hunter2&sslmode=maybe", "u:hunter2@db", "host=db password = hunter2 port=x",
		"host=db password=my hunter2", "postgresql+psycopg://u:hunter2@db/x?sslmode=require", "host=db password='hunter2",
	} {
		if _, err := Open(Config{Connection: text}); !errors.Is(err, errConnectionString) {
			t.Errorf("%s gave %v", text, err)
		}
	}
	for _, text := range []string{
		"postgres://u:p%40ss@db:5432/x?sslmode=disable", "postgres://db/x?user=me@corp&sslmode=disable", "host=db user=me@corp password='a b'",
	} {
		if _, err := parseConnection(text); err != nil {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
