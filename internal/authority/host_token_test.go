package authority

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func TestOnlyAValidTokenKeepsItsFirstSight(t *testing.T) {
	key, otherKey := deriveTokenKey(Secret{1}, record.NetworkID{}), deriveTokenKey(Secret{1}, record.NetworkID{1})
	host, firstSeenAt, now := []byte{9, 9, 9, 9}, time.UnixMilli(1_000), time.UnixMilli(2_000)
	token := key.renewToken(host, &message.HostToken{}, 10, firstSeenAt)
	backdated, extended := token, token
	backdated.FirstSeenAt--
	extended.SampleNumber++
	for name, test := range map[string]struct {
		renewed  message.HostToken
		expected time.Time
	}{
		"last sample":   {key.renewToken(host, &token, 10+tokenLifetime-1, now), firstSeenAt},
		"older ledger":  {key.renewToken(host, &token, 1, now), firstSeenAt},
		"expired":       {key.renewToken(host, &token, 10+tokenLifetime, now), now},
		"other host":    {key.renewToken([]byte{9, 9, 9, 8}, &token, 10, now), now},
		"other network": {otherKey.renewToken(host, &token, 10, now), now},
		"backdated":     {key.renewToken(host, &backdated, 10, now), now},
		"extended":      {key.renewToken(host, &extended, 10, now), now},
	} {
		if test.renewed.FirstSeenAt != test.expected.UnixMilli() {
			t.Errorf("%s: FirstSeenAt=%d, expected %d", name, test.renewed.FirstSeenAt, test.expected.UnixMilli())
		}
	}
}
