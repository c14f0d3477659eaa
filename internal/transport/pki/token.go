package pki

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A token is its format, a role, the second in which it ends, a random part and a MAC. Those of
// format pw1 have no random part, so all that were made in one second are revoked together.
// Since v0.8.0, the random part ends with a dash and the millisecond in which the token was made.
const tokenFormat = "pw2"

// Token returns a secret with which any number of machines can obtain a
// certificate for role, until the given time. Any manager can check it alone.
func (a *Authority) Token(role Role, until time.Time) string {
	return a.signed(fmt.Sprintf("%s.%s.%d.%s-%d", tokenFormat, role, until.Unix(), rand.Text(), time.Now().UnixMilli()))
}

// TokenMade returns when a valid token was made, or zero if it does not say.
func TokenMade(token string) time.Time {
	_, rest, _ := strings.Cut(token, "-")
	digits, _, _ := strings.Cut(rest, ".")
	millis, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return time.UnixMilli(millis)
}

func (a *Authority) signed(claim string) string {
	return claim + "." + hex.EncodeToString(a.mac(claim))
}

func (a *Authority) mac(claim string) []byte {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write([]byte(claim))
	return mac.Sum(nil)
}

// CheckToken returns nil if token admits a machine to role now.
func (a *Authority) CheckToken(token string, role Role) error {
	parts := strings.Split(token, ".")
	if len(parts) != 4 && len(parts) != 5 {
		return errors.New("the join token is malformed")
	}
	seconds, err := strconv.ParseInt(parts[2], 10, 64)
	until := time.Unix(seconds, 0)
	claim := strings.Join(parts[:len(parts)-1], ".")
	if err != nil || parts[1] != string(role) || !hmac.Equal([]byte(token), []byte(a.signed(claim))) {
		return fmt.Errorf("the join token is not one of this cluster's for a %s", role)
	}
	if time.Now().After(until) {
		return fmt.Errorf("the join token expired on %s; make another with `placewell credential %s`",
			until.UTC().Format(time.DateOnly), role)
	}
	return nil
}
