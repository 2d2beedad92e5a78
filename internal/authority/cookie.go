package authority

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
)

// A cookie is valid for one to two periods, which exceeds the longest check-in interval.
const cookiePeriod = 2 * time.Minute

// cookieKey issues cookies. A request signed over a valid cookie is recent and comes from its source address.
type cookieKey [32]byte

func generateCookieKey() (key cookieKey) {
	_, _ = rand.Read(key[:]) // never fails
	return key
}

func (k *cookieKey) issueCookie(source netip.AddrPort, now time.Time) message.Cookie {
	period := binary.BigEndian.AppendUint64(nil, uint64(now.Truncate(cookiePeriod).Unix()))
	mac := hmac.New(sha256.New, k[:])
	mac.Write(source.AppendTo(period))
	return message.Cookie(mac.Sum(nil))
}

func (k *cookieKey) isValidCookie(cookie message.Cookie, source netip.AddrPort, now time.Time) bool {
	for _, issuedAt := range [...]time.Time{now, now.Add(-cookiePeriod)} {
		if expected := k.issueCookie(source, issuedAt); hmac.Equal(cookie[:], expected[:]) {
			return true
		}
	}
	return false
}
