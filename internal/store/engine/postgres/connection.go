package postgres

import (
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5/pgxpool"
)

var errConnectionString = errors.New("the connection string is not valid, and is not shown because it may hold a password; " +
	"write postgres://USER:PASSWORD@HOST:PORT/DATABASE?OPTIONS with any of @ : / ? # % and space in the password percent-encoded, " +
	"or KEY=VALUE pairs with such a password in single quotes; any file that it names must be readable")

var (
	parameterName = regexp.MustCompile(`^[\w.]+$`)
	// In a URL, an @ after the host shows that a password had a / ? or # in it. An option's value may have one.
	strayAt = regexp.MustCompile(`^postgres(ql)?://[^/?#]*(/[^?]*|#.*|(/[^?]*)?\?([^=]*|.*&[^=]*))@`)
)

// parseConnection never quotes its text, as the driver's errors do. It also refuses text that parses
// only by taking part of a password for a host, a database or a parameter, which later errors would name.
func parseConnection(text string) (*pgxpool.Config, error) {
	config, err := pgxpool.ParseConfig(text)
	if err != nil || strayAt.MatchString(text) {
		return nil, errConnectionString
	}
	for name := range config.ConnConfig.RuntimeParams {
		if !parameterName.MatchString(name) {
			return nil, errConnectionString
		}
	}
	return config, nil
}
